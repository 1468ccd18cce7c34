package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
)

// mockCarrier brings a sender's contacts to a directory while it is open.
type mockCarrier struct {
	isOpen       bool
	requestCount int
}

// addCarrier applies to the user's next sender. A contact takes five round trips: those of a front and of its name.
func (u *filteredUser) addCarrier() *mockCarrier {
	carrier, configure := &mockCarrier{isOpen: true}, u.configureSender
	u.configureSender = func(config *sender.Config) {
		configure(config)
		client := *u.directory
		client.Latency = 5 * u.link.Delay
		config.RequestContact = func(request discovery.LookupRequest) {
			if carrier.requestCount++; carrier.isOpen {
				client.Lookup(request, func(now machine.Time, response discovery.LookupResponse, err error) {
					if err == nil {
						u.sender.HandleContact(now, response)
					}
				})
			}
		}
	}
	return carrier
}

func TestContactRestartsASenderWhoseRelaysHaveAllExited(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]filteredNetwork{"one cell": {gatewayCount: 1, relayCount: 24}, "three cells": {gatewayCount: 3, relayCount: 48}} {
		t.Run(name, func(t *testing.T) {
			config.runTest(t, func(n *network, user *filteredUser) {
				carrier := user.addCarrier()
				user.isBlocked = true
				user.stopSender()
				n.replaceRelays(config.relayCount, time.Second, func() {})
				n.world.RunFor(20 * time.Second)
				user.restartSender()
				user.waitForService(5 * time.Second)
				n.world.RunFor(time.Minute)
				n.require(carrier.requestCount == 1, "%d contacts, expected 1", carrier.requestCount)
			})
		})
	}
}

func TestContactResumesASenderThatWasIdleWhileItsRelaysExited(t *testing.T) {
	filteredNetwork{gatewayCount: 2, relayCount: 24}.runTest(t, func(n *network, user *filteredUser) {
		carrier := user.addCarrier()
		user.restartSender()
		n.world.RunFor(6 * time.Minute)
		user.isBlocked = true
		n.replaceRelays(24, time.Second, func() {})
		n.world.RunFor(20 * time.Second)
		n.require(carrier.requestCount == 0, "an unblocked or suspended sender made %d contacts", carrier.requestCount)
		user.openFlow(planDownload(1000)).expectSuccess(maxStall)
	})
}

func TestContactsBackOffWhileNoCarrierAnswers(t *testing.T) {
	filteredNetwork{gatewayCount: 2, relayCount: 12}.runTest(t, func(n *network, user *filteredUser) {
		carrier := user.addCarrier()
		user.isBlocked, carrier.isOpen = true, false
		user.stopSender()
		n.replaceRelays(12, time.Second, func() {})
		user.restartSender()
		n.world.RunFor(10 * time.Minute)
		n.require(carrier.requestCount <= 15, "%d contacts in 10 minutes, expected at most 15", carrier.requestCount)
		carrier.isOpen = true
		user.waitForService(3*time.Minute + maxStall)
	})
}

func TestLiveEntryRelaysNeedNoContact(t *testing.T) {
	filteredNetwork{gatewayCount: 2, relayCount: 24}.runTest(t, func(n *network, user *filteredUser) {
		carrier := user.addCarrier()
		user.isBlocked = true
		user.stopSender()
		user.restartSender()
		user.waitForService(5 * time.Second)
		n.require(carrier.requestCount == 0, "%d contacts, expected none", carrier.requestCount)
	})
}
