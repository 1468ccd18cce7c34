package audit

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"
)

// maxPlanDelay bounds the time for which a header can delay the origin's exit.
const maxPlanDelay = 75 * time.Second

// RunOrigin serves and records flows until ctx ends.
func RunOrigin(ctx context.Context, listener *net.TCPListener, recorder *Recorder) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var flows sync.WaitGroup
	defer flows.Wait()
	for {
		conn, err := listener.AcceptTCP()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		flows.Go(func() { serveFlow(ctx, conn, recorder) })
	}
}

func serveFlow(ctx context.Context, conn *net.TCPConn, recorder *Recorder) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	record := Record{StartTime: GetTime(), Gateway: conn.RemoteAddr().(*net.TCPAddr).IP.String()}
	if binary.Read(conn, binary.BigEndian, &record.Plan) != nil || max(record.Plan.ResponseDelay, record.Plan.ReadDelay) > maxPlanDelay {
		resetConnection(conn)
		return
	}
	record.ConnectTime = GetTime()
	recorder.appendRecord(&record)
	record.exchangeContent(conn)
	recorder.appendRecord(&record)
}
