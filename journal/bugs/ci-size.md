# ci-size: the OpenWrt program for mipsle exceeded 9 MB

**Found by** `TestOpenWrtPackagesRelay` in CI: 9,109,697 bytes.

**Cause.** The fixes of stored manifests added code to a program that had little margin. The linker pads each of three segments to 64 KiB, so the size moves in steps of that size.

**Wrong guess.** A new import of `regexp` in `internal/identity`. Four libraries link it anyway.

**Fix.** The package for mipsle is linked for pages of 16 KiB: 8,962,241 bytes. The limit is unchanged.

**Cost.** That package does not run on a kernel with pages of 64 KiB, which `postinst` detects. The margin is under 40 kB.
