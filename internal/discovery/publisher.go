package discovery

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	// PushInterval is the period of a gateway's table pushes.
	PushInterval = 500 * time.Millisecond
	// IntroductionPollDuration is how long a directory holds a gateway's request for introductions.
	IntroductionPollDuration = 5 * time.Second
)

// Publisher connects a gateway to every directory replica. Its callbacks run on its own goroutines.
type Publisher struct {
	Gateway wire.GatewayID
	Key     identity.NodeKey
	// Store must hold a manifest.
	Store  *identity.ManifestStore
	Logger *slog.Logger
	// Dial is optional.
	Dial DialFunc

	// BuildTable returns false if the gateway has stopped.
	BuildTable          func() (CellTable, bool)
	HandleCells         func(cells []CellSummary)
	HandleIntroductions func(introductions []Introduction)
	// HandlePushError, unless nil, receives the cause of each failed push.
	HandlePushError func(err error)
	// BuildReport, unless nil, answers the operator's queries.
	BuildReport func(query ReportQuery) Report
	// ListOwnSources provides this gateway's entry of AllSources, which receives those of all gateways. Both may be nil.
	ListOwnSources func() []netip.Addr
	AllSources     *SourceTable

	// instanceQuery is the URL query that identifies this process.
	instanceQuery string
}

// Run pushes tables and polls for introductions until ctx ends.
func (p Publisher) Run(ctx context.Context) {
	p.Logger = cmp.Or(p.Logger, slog.New(slog.DiscardHandler))
	p.instanceQuery = "?" + InstanceParameter + "=" + rand.Text()
	for ctx.Err() == nil {
		p.runWithManifest(ctx, p.Store.Get())
	}
}

// runWithManifest serves the replicas of manifest until a newer manifest lists others.
func (p Publisher) runWithManifest(ctx context.Context, manifest *identity.Manifest) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queues := make([]chan CellTable, len(manifest.Directories))
	for index, entry := range manifest.Directories {
		queues[index] = make(chan CellTable, 1)
		replica := NewReplica(entry, BuildGatewayAuthorization(p.Gateway, p.Key.Signing, entry.SigningKey), p.Dial)
		// net/http allocates 32 KiB for each body that exceeds this buffer, which holds a table of about 2,000 relays.
		replica.transport.WriteBufferSize = 128 << 10
		group.Go(func() { p.pushTables(ctx, replica, entry.Name, queues[index]) })
		group.Go(func() { p.answerQueries(ctx, replica) })
		group.Go(func() { p.pollIntroductions(ctx, replica) })
	}
	for isLive := true; isLive && reflect.DeepEqual(p.Store.Get().Directories, manifest.Directories); isLive = sleep(ctx, PushInterval) {
		table, isRunning := p.BuildTable()
		if !isRunning {
			continue
		}
		for _, queue := range queues {
			select {
			case <-queue:
			default:
			}
			queue <- table
		}
	}
}

func (p Publisher) pushTables(ctx context.Context, replica *Replica, name string, tables <-chan CellTable) {
	defer replica.Close()
	var view PushState
	push := repeatedCall{replica: replica}
	for isFailing := false; ; {
		var table CellTable
		select {
		case <-ctx.Done():
			return
		case table = <-tables:
		}
		path := TablePath + p.instanceQuery + "&" + CursorParameter + "=" + strconv.FormatUint(view.Cursor, 10)
		content, err := view.EncodePush(table)
		if err == nil {
			content, err = push.send(ctx, http.MethodPost, path, content)
		}
		if err == nil {
			err = view.ApplyUpdate(content)
		}
		if err == nil {
			p.HandleCells(slices.Clone(view.Cells))
		} else if !isFailing && ctx.Err() == nil {
			p.Logger.Warn("cannot push the relay table", "directory", name, "error", err)
		}
		if isFailing = err != nil; isFailing && p.HandlePushError != nil {
			p.HandlePushError(err)
		}
	}
}

func (p Publisher) pollIntroductions(ctx context.Context, replica *Replica) {
	defer replica.Close()
	poll := repeatedCall{replica: replica, holdDuration: IntroductionPollDuration}
	for {
		var introductions []Introduction
		content, err := poll.send(ctx, http.MethodGet, IntroductionsPath+p.instanceQuery, nil)
		if err == nil && json.Unmarshal(content, &introductions) == nil {
			p.HandleIntroductions(introductions)
		} else if !sleep(ctx, PushInterval) {
			return
		}
	}
}
