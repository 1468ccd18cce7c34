package identity_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

// gatewayCommand adds a gateway, removes it, or sets its region or name.
type gatewayCommand struct {
	id   wire.GatewayID
	kind string
}

// replayCommands is the model: for each gateway, the last known command of each kind counts, unless a later one has added it again.
func replayCommands(commands []gatewayCommand, known map[int]bool) map[wire.GatewayID][2]string {
	fields, isListed := map[wire.GatewayID][2]string{}, map[wire.GatewayID]bool{}
	for _, number := range slices.Sorted(maps.Keys(known)) {
		command, value := commands[number], fmt.Sprint(number)
		switch previous := fields[command.id]; command.kind {
		case "add":
			fields[command.id], isListed[command.id] = [2]string{value, value}, true
		case "name":
			fields[command.id] = [2]string{value, previous[1]}
		case "region":
			fields[command.id] = [2]string{previous[0], value}
		default:
			isListed[command.id] = false
		}
	}
	maps.DeleteFunc(fields, func(id wire.GatewayID, _ [2]string) bool { return !isListed[id] })
	return fields
}

func TestManifestIsThatOfTheUnionOfItsCommands(t *testing.T) {
	network := identitytest.NewNetwork(1)
	first := openSet(network.SignChange(network.SignManifest(1), func(m *identity.Manifest) { m.Gateways = nil }))
	rapid.Check(t, func(t *rapid.T) {
		sets, known := []*identity.RecordSet{first, first, first}, []map[int]bool{{}, {}, {}}
		var commands []gatewayCommand
		for range 20 {
			index := rapid.IntRange(0, 2).Draw(t, "replica")
			previousCount, previousRevision := len(known[index]), sets[index].GetManifest().GetRevision()
			if source := rapid.IntRange(0, 4).Draw(t, "source"); source < 3 {
				sets[index] = identitytest.RequireValue(sets[index].Merge(sets[source].EncodeMissing(sets[index].GetSummary()), 0))
				maps.Copy(known[index], known[source])
			} else {
				command := gatewayCommand{wire.GatewayID(rapid.IntRange(1, 2).Draw(t, "gateway")), rapid.SampledFrom([]string{"name", "region", "remove"}).Draw(t, "kind")}
				sets[index] = openSet(network.SignChange(sets[index].Encode(), func(m *identity.Manifest) {
					switch entry, value := m.FindGateway(command.id), fmt.Sprint(len(commands)); {
					case entry == nil:
						added := network.Manifest.Gateways[command.id-1]
						added.Name, added.Region, command.kind = value, value, "add"
						m.Gateways = append(m.Gateways, added)
					case command.kind == "name":
						entry.Name = value
					case command.kind == "region":
						entry.Region = value
					default:
						m.Gateways = slices.DeleteFunc(m.Gateways, func(other identity.GatewayEntry) bool { return other.ID == command.id })
					}
				}))
				known[index][len(commands)], commands = true, append(commands, command)
			}
			sender, actual := openStoreWith(sets[index].GetSignedManifest()).Get(), map[wire.GatewayID][2]string{}
			for _, entry := range sender.Gateways {
				actual[entry.ID] = [2]string{entry.Name, entry.Region}
			}
			if expected := replayCommands(commands, known[index]); !maps.Equal(actual, expected) || (sender.GetRevision() > previousRevision) != (len(known[index]) > previousCount) {
				t.Fatalf("replica %d lists %v with revision %d after %d, expected %v", index, actual, sender.GetRevision(), previousRevision, expected)
			}
			for other := range sets {
				if maps.Equal(known[index], known[other]) && sets[index].GetSummary().Equal(sets[other].GetSummary()) && !bytes.Equal(sets[index].Encode(), sets[other].Encode()) {
					t.Fatalf("replicas %d and %d have equal summaries and different files", index, other)
				}
			}
		}
	})
}

// A leaked root key can sign any history.
func FuzzSignedHistory(f *testing.F) {
	network := identitytest.NewNetwork(1)
	base := network.SignChange(network.SignManifest(1), func(*identity.Manifest) {})
	f.Add([]byte(`{"base":{"revision":"1","hash":"1"},"commands":["1","z"],"stamps":{"gateway 1":"z","settings":"1"}}`))
	f.Add([]byte(`{"commands":[],"stamps":{"":"1"},"first_root_index":-1}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		manifest := openSet(base).GetManifest().BuildSuccessor()
		if manifest.History = nil; json.Unmarshal(content, &manifest.History) != nil {
			return
		} else if signed, err := identity.SignManifest(manifest, network.Root.Signing); err == nil {
			merged := identitytest.RequireValue(openSet(base).Merge(signed, 0))
			if !openSet(merged.Encode()).GetSummary().Equal(merged.GetSummary()) {
				t.Fatal("the union does not survive the file")
			}
		}
	})
}
