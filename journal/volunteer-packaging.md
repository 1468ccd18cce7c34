# Packaging for routers, laptops and phones

## A relay in 9 MB

Stripped mipsle programs, from 15 MB. All use VictoriaMetrics/metrics instead of client_golang, and omit HTTP/2.

| Option | MB |
|---|---|
| The same packages, and the linker drops unused commands | 10.42 |
| That, without inlining | 9.50 |
| That, without pprof | 9.04 |
| Its own packages, without pprof | 9.44 |
| That, with inlining only in the runtime and the forwarding path (chosen) | 8.78 |
| That, without any inlining | 8.72 |

The linker keeps the initializers of unused packages: nftables, gob and the IDNA tables cost 0.3 MB. A build tag did the same as the package split, but needed a line in
about 30 files, and every new file could break it. The speed lost to less inlining is not measured.

The library has no help texts, so `admin.Samples` writes the `lirra_*` metrics, and the library the `go_*` and `process_*` ones.

## Memory

| Build and load | Peak RSS, MiB |
|---|---|
| 386, 20 Mbit/s | 9.4 |
| amd64, 20 Mbit/s | 11.9 |
| amd64, short requests, before `GOMAXPROCS` was limited to 2 on 32 cores | 12.8 |
| amd64, over 1 Gbit/s | 13.5 to 14.7 |

## Other decisions

- Packages come from `tar` and `dpkg-deb`. nfpm would add its build time to every CI run, and its configuration would be as long.
- `lirra service` copies the program, so that a privileged service never runs a file that a user can replace. Settings go into a private file, because units are world-readable.
- A phone's relay starts paused, and runs only while charging on an unmetered network. An application that forgets `SetConditions` then costs its user nothing.
- gobind exits with 0 when it skips a declaration. CI searches its output, and a function with an `[]int` parameter made that check fail.

## Memory, measured again

With four downloads at 20 Mbit/s for 30 s and a request for `/metrics` and `/status` each second, the peak is 10.6 to 11.5 MiB on 386 and 12.8 to 13.4 on amd64 (three runs each).
Nearly the whole program file is resident: 7.0 MiB on 386. The mipsle file is 1 MiB larger, so a router may exceed 12 MiB. The live heap is about 2 MB, half of it the send and receive batches.
The mipsle program has 8,913,089 bytes and grows in steps of 64 KiB, so the second further step fails the size test.

## The limit rises to 9.5 MB

The TLS server for users behind filters adds 262 kB to a program of 8,995,009 bytes. We expected to find that much elsewhere, and did not:

| Option | Saves | Cost |
|---|---|---|
| No inlining at all | 115 kB | Slower forwarding |
| The runtime's older garbage collector | 16 kB | An experiment flag that Go will remove |
| No `--config` in this program | About 260 kB, estimated from the symbols | A documented flag is lost |
| No TCP listener in this program | All of it | Routers are most of the public relays, which those users need |

So the test's limit rose instead. It was our own budget, and no router's.
