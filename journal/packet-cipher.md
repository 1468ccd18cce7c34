# ChaCha20-Poly1305 for senders without AES instructions

With GOARCH=386, which has no AES code path, a 1,200-byte packet takes 28 to 30 µs with AES-GCM and 8.8 to 13.3 µs with ChaCha20-Poly1305. The handshake keeps
AES-GCM, because an old sender can then still be told of the version mismatch; it encrypts three short messages under one-time keys.
