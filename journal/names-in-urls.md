# Names in URLs

**Problem.** A bare `+` in a path means different things from different clients, and a wrong guess addresses another
table.

| Client | Space | Plus | Slash | Known from |
| --- | --- | --- | --- | --- |
| Java 1.12 | `%20` | `%2B` | `%2F` | `RESTUtil.encodePathSegment`, and our tests |
| Older Java | `+` | `%2B` | `%2F` | `RESTUtil.encodeString`, which is `URLEncoder` |
| PyIceberg | `%20` | `%2B` | `%2F` | its source: `quote(part, safe="")` |
| Rust | `%20` | `+` | splits the path | one stored version of its source, which joins names unescaped; the escaping is inferred from URL parsing |
| DuckDB | encodes names since its pull request 613 | | | that thread; not run |

Always reading `+` as a space breaks Rust and curl, and never doing so breaks older Java. Trying both would let a commit
land in the wrong one of two tables. No Java version sends a bare `+` for a plus, and Java names itself in
`X-Client-Version`, so that header decides.

We match routes ourselves, in about fifty lines, because a name may be `..` or hold `%2F`, and routers normalize or
refuse those. Iceberg's compatibility kit skips its tests of names with slashes for that reason; ours run them. Decoding
is strict, since a lenient decoder turns every invalid byte into the same character.
