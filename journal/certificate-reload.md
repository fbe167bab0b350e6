# Certificates reload after a handshake with themselves

**Problem.** The files were read once, by two parsers. cert-manager renews in place, so each renewal needed a restart. It writes PKCS#1 or SEC1
by default, which Vert.x read for clients and Netty did not for the Raft port.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Noticing a change | `WatchService`; modification times; the contents | The contents, each second. Kubernetes swaps a link above the files, so no event names them, and a copy can keep a time. It costs three small reads |
| Parsing | Bouncy Castle, which Netty would pick up; Vert.x's parser | Vert.x's, which is there already. Its public `PemTrustOptions` needs a running `Vertx` even for values in memory, and the ledger opens before there is one, so we call its `KeyStoreHelper` |
| Judging a new set | Checks of key, chain, name, uses and dates, one by one; a handshake in memory | The handshake. It is the very check that peers make, and it found a limit that no list of ours had (P-521, below) |
| Switching | A key manager that delegates; new contexts | New contexts. A handshake asks for chain and key in two calls, and a swap between them would mix two sets |
| Open connections | Close them; leave them | Leave them. Closing every link at each renewal would fail calls in flight. A stolen authority therefore needs a rolling restart |

Only the chosen options were built. The same check runs at start, so a node no longer starts on a certificate that its peers would refuse.

**Wrong guesses.** Netty 4.2.21 has a key type for EdDSA, so Ed25519 looked like a matter of parsing. A mutual handshake with a parsed key gave:

| Caller | Listener | Result |
| --- | --- | --- |
| BoringSSL | BoringSSL | `Unable to find key material` |
| BoringSSL | JDK | `No available authentication scheme` |
| JDK | BoringSSL | `PEER_DID_NOT_RETURN_A_CERTIFICATE` |
| JDK | JDK | Works |

P-521 was expected to work, and gave `NO_COMMON_SIGNATURE_ALGORITHMS`. Both are refused with a message that names the keys that do work. Falling back to the JDK's
engine would hide a cost: its handshakes are so dear that clients that reconnect after a stall keep a node down.
