package identity

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

const (
	// stampTimeBits of a stamp hold a time in units of 32 ns. The others hold the index of the root key,
	// so that no stamp of a leaked key outranks its replacement.
	stampTimeBits = 56
	// settingsEntry names the fields of a manifest that belong to no node or issuer.
	settingsEntry = "settings"
	// policyKeyStamp names the stamp of the last replacement of the policy key.
	policyKeyStamp = "policy_key"
)

// stamp identifies and orders the commands that change a manifest.
type stamp uint64

func (s stamp) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(s), 36), nil }

func (s *stamp) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 36, 64)
	*s = stamp(value)
	return err
}

// History holds the commands from which a manifest results, so that concurrent manifests merge without a key.
type History struct {
	// Base identifies the manifest of an earlier release that the first command has changed. All that has no stamp comes from it.
	Base Version `json:"base,omitzero"`
	// Commands is sorted.
	Commands []stamp `json:"commands"`
	// Stamps holds the last command that has added or removed each entry ("gateway 7") or changed a field ("region of gateway 7").
	Stamps map[string]stamp `json:"stamps"`
	// FirstRootIndex is that of the last checkpoint. The manifests of earlier root keys no longer count.
	FirstRootIndex int `json:"first_root_index,omitempty"`
}

// getHistory makes a manifest of an earlier release its own base. Format 2 outranks format 1.
func (m *Manifest) getHistory() History {
	if m.History != nil {
		return *m.History
	}
	return History{Base: Version{uint64(m.RootChain.Len())<<48 | uint64(m.PolicyKeyIndex)<<32 | m.Serial, m.hash}}
}

func (h *History) validate(rootIndex int) error {
	isValid := slices.IsSorted(h.Commands) && len(h.Commands) > 0 && int(h.Commands[len(h.Commands)-1]>>stampTimeBits) <= rootIndex && h.FirstRootIndex <= rootIndex
	for _, value := range h.Stamps {
		_, isCommand := slices.BinarySearch(h.Commands, value)
		isValid = isValid && isCommand
	}
	if !isValid {
		return errors.New("the manifest's history is inconsistent, or has a stamp beyond its root key: run `lirra network rotate-root`")
	}
	return nil
}

// Includes reports whether m has every change of other.
func (m *Manifest) Includes(other *Manifest) bool {
	own, theirs := m.getHistory(), other.getHistory()
	for _, command := range theirs.Commands {
		if _, found := slices.BinarySearch(own.Commands, command); !found {
			return false
		}
	}
	return m.GetEpoch() >= other.GetEpoch() && own.Base.Compare(theirs.Base) >= 0
}

// entryFields holds the JSON fields of a node, an issuer or the settings.
type entryFields map[string]json.RawMessage

// listEntries returns the entries of m by name, and their names in order.
func (m *Manifest) listEntries() (entries map[string]entryFields, names []string) {
	entries = map[string]entryFields{}
	addEntry := func(name string, value any) {
		var fields entryFields
		encoded, _ := json.Marshal(value) // No field's encoding can fail.
		_ = json.Unmarshal(encoded, &fields)
		entries[name], names = fields, append(names, name)
	}
	for _, gateway := range m.Gateways {
		addEntry(fmt.Sprint("gateway ", uint64(gateway.ID)), gateway)
	}
	for _, directory := range m.Directories {
		addEntry("directory "+directory.Name, directory)
	}
	for _, issuer := range m.Issuers {
		addEntry(fmt.Sprint("issuer ", uint64(GetIssuerID(issuer.Key))), issuer)
	}
	addEntry(settingsEntry, Manifest{SenderRelease: m.SenderRelease, RelayRelease: m.RelayRelease, FlowLogRetention: m.FlowLogRetention})
	return entries, names
}

// addEntry reverses listEntries for one entry. It keeps the fields of m that settingsEntry does not cover.
func (m *Manifest) addEntry(name string, fields entryFields) {
	var decoded Manifest
	encoded, _ := json.Marshal(fields) // The fields come from listEntries, so neither direction can fail.
	if list := map[byte]string{'g': "gateways", 'd': "directories", 'i': "issuers"}[name[0]]; list != "" {
		encoded = fmt.Appendf(nil, `{%q:[%s]}`, list, encoded)
	}
	_ = json.Unmarshal(encoded, &decoded)
	m.Gateways, m.Directories, m.Issuers = append(m.Gateways, decoded.Gateways...), append(m.Directories, decoded.Directories...), append(m.Issuers, decoded.Issuers...)
	if name == settingsEntry {
		m.SenderRelease, m.RelayRelease, m.FlowLogRetention = decoded.SenderRelease, decoded.RelayRelease, decoded.FlowLogRetention
	}
}

func buildFieldName(field, entry string) string { return field + " of " + entry }

// recordCommand sets the history of m to that of parent with one more command, which has made all changes between the two.
func (m *Manifest) recordCommand(parent *Manifest, now time.Time) {
	history := parent.getHistory()
	command := stamp(m.getRootIndex())<<stampTimeBits | stamp(now.UnixNano()>>5)&(1<<stampTimeBits-1)
	if count := len(history.Commands); count > 0 && command <= history.Commands[count-1] {
		command = history.Commands[count-1] + 1 + rand.N[stamp](1<<24) // Machines whose clocks are behind must not choose the same stamp.
	}
	m.History = &History{history.Base, append(slices.Clone(history.Commands), command), map[string]stamp{}, history.FirstRootIndex}
	maps.Copy(m.History.Stamps, history.Stamps)
	before, previousNames := parent.listEntries()
	after, names := m.listEntries()
	for _, name := range append(previousNames, names...) {
		if before[name] == nil || after[name] == nil {
			m.History.Stamps[name] = command
			continue
		}
		for _, fields := range []entryFields{before[name], after[name]} {
			for field := range fields {
				if !bytes.Equal(before[name][field], after[name][field]) {
					m.History.Stamps[buildFieldName(field, name)] = command
				}
			}
		}
	}
	if !m.PolicyKey.Equal(parent.PolicyKey) || m.GetEpoch() != parent.GetEpoch() {
		m.History.Stamps[policyKeyStamp] = command
	}
}

// mergeHistories returns the union of the histories of heads.
func mergeHistories(heads []*Manifest) *History {
	merged := &History{Stamps: map[string]stamp{}}
	for _, head := range heads {
		history := head.getHistory()
		if merged.Commands = append(merged.Commands, history.Commands...); history.Base.Compare(merged.Base) > 0 {
			merged.Base = history.Base
		}
		merged.FirstRootIndex = max(merged.FirstRootIndex, history.FirstRootIndex)
		for name, value := range history.Stamps {
			merged.Stamps[name] = max(merged.Stamps[name], value)
		}
	}
	slices.Sort(merged.Commands)
	merged.Commands = slices.Compact(merged.Commands)
	return merged
}

// mergeEntries sets the entries of m, which has the merged history. The last command decides whether an entry exists, and then each of its fields.
func (m *Manifest) mergeEntries(heads []*Manifest) {
	entries, namesByStamp := make([]map[string]entryFields, len(heads)), map[stamp][]string{}
	for index, head := range heads {
		var names []string
		entries[index], names = head.listEntries()
		for _, name := range names {
			namesByStamp[m.History.Stamps[name]] = append(namesByStamp[m.History.Stamps[name]], name)
		}
	}
	names := namesByStamp[0] // The oldest come first, because network strings name the first directories.
	for _, command := range m.History.Commands {
		names = append(names, namesByStamp[command]...)
	}
	// findLatest returns the entry in the head that has changed field last, or without a field the entry's existence.
	findLatest := func(name, field string) (latest entryFields) {
		var latestStamp stamp
		var latestBase *Version
		for index, head := range heads {
			history := head.getHistory()
			value := max(history.Stamps[name], history.Stamps[buildFieldName(field, name)])
			if (field == "" || entries[index][name] != nil) && (latestBase == nil || cmp.Or(cmp.Compare(value, latestStamp), history.Base.Compare(*latestBase)) > 0) {
				latest, latestStamp, latestBase = entries[index][name], value, &history.Base
			}
		}
		return latest
	}
	m.Gateways, m.Directories, m.Issuers = nil, nil, nil
	isMerged := map[string]bool{}
	for _, name := range names {
		if isMerged[name] || findLatest(name, "") == nil {
			continue
		}
		merged := entryFields{}
		for index := range heads {
			for field := range entries[index][name] {
				merged[field] = findLatest(name, field)[field]
			}
		}
		isMerged[name] = true
		m.addEntry(name, merged)
	}
}
