package main

// SOCKS5 UDP associations that send numbered datagrams to an echo server.

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// udpFlow records send times by sequence number, and the [sequence, time] of arrivals at the origin and of replies.
type udpFlow struct {
	User                  string
	Start, Stop, Interval float64
	Sizes                 []int
	SendTimes             []float64
	Arrivals, Replies     [][2]float64
	Sources               map[string]float64
	CorruptCount          int
	ControlEnd            float64
}

func (f *udpFlow) buildDatagram(index, sequence int) []byte {
	size := f.Sizes[sequence%len(f.Sizes)]
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(index)), uint32(sequence))
	return append(header, fillPayload(make([]byte, size+16), index, int64(sequence)<<16, size)...)
}

func recordDatagram(data []byte, source string, expectedIndex int) {
	index, sequence := int(binary.BigEndian.Uint32(data)), int(binary.BigEndian.Uint32(data[4:]))
	f := plan.UDPFlows[index%len(plan.UDPFlows)]
	updateRecord(func() {
		if !bytes.Equal(data, f.buildDatagram(index, sequence)) || source == "" && index != expectedIndex {
			f.CorruptCount++
		} else if source == "" {
			f.Replies = append(f.Replies, [2]float64{float64(sequence), getElapsed()})
		} else if f.Arrivals = append(f.Arrivals, [2]float64{float64(sequence), getElapsed()}); f.Sources[source] == 0 {
			f.Sources[source] = getElapsed()
		}
	})
}

func startUDPFlows() {
	history.UDPFlows = plan.UDPFlows
	var server net.PacketConn
	plan.Hosts[0].runInNamespace(func() { server = requireValue(net.ListenPacket("udp4", "10.1.0.2:9000")) })
	go func() {
		for buffer := make([]byte, 65536); ; {
			if size, source, err := server.ReadFrom(buffer); err == nil {
				recordDatagram(buffer[:max(size, 8)], source.String(), 0)
				server.WriteTo(buffer[:size], source)
			}
		}
	}()
	for index, f := range plan.UDPFlows {
		f.Sources = map[string]float64{}
		time.AfterFunc(toDuration(f.Start), func() { f.runClient(index) })
	}
}

func (f *udpFlow) runClient(index int) {
	user := findHosts(f.User)[0]
	control, err := user.dialTCP("127.0.0.1:1080", "cubic")
	if err != nil {
		return
	}
	defer control.Close()
	reply := make([]byte, 10)
	control.Write([]byte{5, 1, 0})
	io.ReadFull(control, reply[:2])
	control.Write([]byte{5, 3, 0, 1, 0, 0, 0, 0, 0, 0})
	if _, err = io.ReadFull(control, reply); err != nil || reply[1] != 0 {
		return
	}
	var socket *net.UDPConn
	user.runInNamespace(func() {
		socket = requireValue(net.DialUDP("udp4", nil, &net.UDPAddr{IP: reply[4:8], Port: int(binary.BigEndian.Uint16(reply[8:]))}))
	})
	go func() {
		control.Read(make([]byte, 1))
		updateRecord(func() { f.ControlEnd = getElapsed() })
		socket.Close()
	}()
	go func() {
		for buffer := make([]byte, 65536); ; {
			size, err := socket.Read(buffer)
			if err != nil {
				return
			}
			recordDatagram(buffer[10:max(size, 18)], "", index)
		}
	}()
	for sequence := 0; getElapsed() < f.Stop; sequence++ {
		updateRecord(func() { f.SendTimes = append(f.SendTimes, getElapsed()) })
		if _, err := socket.Write(append([]byte{0, 0, 0, 1, 10, 1, 0, 2, 9000 >> 8, 9000 & 255}, f.buildDatagram(index, sequence)...)); err != nil {
			return
		}
		time.Sleep(toDuration(f.Interval))
	}
	time.Sleep(2 * time.Second)
}
