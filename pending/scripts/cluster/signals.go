package main

// Extra signals of a hostile relay. They use only what that relay knows: its own Attached answers.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"
	"syscall"
	"time"
)

const typeHandshakeResponse, typeAttached, typeReceipt = 3, 0x12, 0x16

// lastAttached maps [2]*host{relay, user} to the IP packet of the relay's last Attached, without padding.
var lastAttached sync.Map

// resizeDatagram returns a copy of the first size bytes of an IP packet, with valid headers.
func resizeDatagram(data []byte, size int) []byte {
	data = slices.Clone(data[:size])
	binary.BigEndian.PutUint16(data[2:], uint16(size))
	binary.BigEndian.PutUint16(data[24:], uint16(size-20))
	data[10], data[11], data[26], data[27] = 0, 0, 0, 0
	sum := 0
	for index := 0; index < 20; index += 2 {
		sum += int(binary.BigEndian.Uint16(data[index:]))
	}
	sum = sum&0xffff + sum>>16
	binary.BigEndian.PutUint16(data[10:], ^uint16(sum+sum>>16))
	return data
}

// changeAttached adds change to the 16-bit field at offset.
func changeAttached(data []byte, offset, change int) []byte {
	data = slices.Clone(data)
	binary.BigEndian.PutUint16(data[offset:], binary.BigEndian.Uint16(data[offset:])+uint16(change))
	binary.BigEndian.PutUint16(data[len(data)-2:], uint16(crc32.ChecksumIEEE(data[28:len(data)-2])))
	return data
}

// sendExtraSignals follows each packet from relay to user.
func sendExtraSignals(relay, user *host, data []byte) {
	if relay.SignalMode == "" || user.role != "user" || data[9] != syscall.IPPROTO_UDP || len(data) < 40 {
		return
	}
	key := [2]*host{relay, user}
	if data[28] == typeAttached {
		size := 28 + 11 + 6
		for binary.BigEndian.Uint16(data[size:]) != uint16(crc32.ChecksumIEEE(data[28:size])) {
			size++
		}
		if _, existed := lastAttached.Swap(key, resizeDatagram(data, size+2)); !existed && relay.SignalMode != "attachment_ids" {
			go repeatSignals(relay, user)
		}
	}
	if value, found := lastAttached.Load(key); found && data[28] == typeHandshakeResponse && relay.SignalMode == "attachment_ids" {
		go func() {
			// The last signal has the real attachment ID again.
			for change := relay.SignalCount - 1; change >= 0; change-- {
				if user.downlink.enqueuePacket(changeAttached(value.([]byte), 28+9, change)); change%25 == 0 {
					time.Sleep(time.Millisecond)
				}
			}
		}()
	}
}

// repeatSignals sends SignalCount signals per second.
func repeatSignals(relay, user *host) {
	for index := 0; ; index++ {
		time.Sleep(time.Second / time.Duration(relay.SignalCount))
		value, _ := lastAttached.Load([2]*host{relay, user})
		data := value.([]byte)
		if relay.SignalMode == "receipts" {
			data = resizeDatagram(data, 28+17)
			data[28] = typeReceipt
		} else {
			data = changeAttached(data, len(data)-4, index%2)
		}
		user.downlink.enqueuePacket(data)
	}
}
