# Settings, local networks and deployment tests

## One definition per setting

Each setting needs a flag, a variable and a file key. The flags are the definition: the other two sources call the same `Set` method, so all three
have the same parsers and errors. Tagged structs were the alternative, and would have needed a second list for help and completion. It was not built.

A rate of `2` or `2mb` and a size of `1,500 MB` are refused, because a wrong guess is off by a factor of 8 to 1,000,000. The flag list also generates the file's
schema, and tests compare it and the exported metrics with the docs.

## Readiness of `lirra up`

A sender caches its first lookup, so a sender that starts with the relays would know only some of them. `lirra up` starts it last, one table push after all
relays are classified. With 32 relays the whole start took 0.8 s, of which that push interval is 0.5 s.

## The end of a drain

A sender opens flows on a draining gateway until its next gateway delivers, so "no open flow" alone does not mean that the drain is over. A gateway
that still has sessions also waits for 3 s without a flow. The rolling-restart test passes with this rule; it was not run without it.

## Findings of the tests behind real NAT

Hole punching, symmetric NAT, IPv6 and revocation worked in the first run. Two slow recoveries appeared, both in very small networks:

| Case | Time until flows worked | Cause |
|---|---|---|
| The only relay pauses and resumes | 31.2 s, 30.8 s | The quarantine applied to an empty window too. After its fix: 1.8 s in three runs |
| The only gateway drains just after its replacement is added | 8.8 to 15.3 s in seven runs | The sender receives a manifest only with a lookup or a poll |

## Release build time

Eight platforms took 14 CPU minutes with an empty build cache on a busy 32-core machine. Two guesses at a cheaper mode for CI were wrong. For one platform, one run
each: 83 CPU seconds as released, 81 s without optimization and inlining, and 110 s with `GOGC=400`. Neither was kept. The script accepts a list of platforms instead.

## The fleet page and relay memory

The first fleet page used `html/template`, parsed on first use so that it would cost the other roles nothing. That guess was wrong: linking it grew the program from
20.9 to 24.6 MB. The median RSS of 8 busy relays, in three alternating runs, was 19.7, 19.8 and 19.7 MiB with it, and 18.1, 17.8 and 18.1 MiB with the
escaping formatter that replaced it. The target is 20 MiB.
