# Commands that destroyed something, or reported work that they had not done

**Found by** independent testers (models) of the operators' tools, on real processes. Those marked * came from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `certs` replaced the authority's key after `ca.pem` was moved | It looked only for `ca.pem` | It makes an authority only if neither file exists, and says so | `CertsCommandTest` |
| * `certs` signed with a key that is not `ca.pem`'s, or wrote one name twice | Nothing checked | It verifies what it signed, and refuses a repeated name | `CertsCommandTest` |
| A node stopped on the certificate that `certs` gave it | Java's TLS matches no host with an underscore | `certs` refuses such a host for a node | `CertsCommandTest` |
| Two runs of `user` at once lost one's change, and two of `certs` made two authorities | No lock | They take turns by [a lock on the folder](lock-file-shuts-out-owner.md) | `TrueReportsIT` |
| `down` stopped nothing after its folder was renamed, or in the wrong folder, and exited with 0 | It knew a process by its config's path alone, and checked nothing after | It also goes by the data folder's lock, and fails while one is held or if there is no cluster | `TrueReportsIT` |
| * `down` killed a node in the middle of an orderly stop | It waited 15 s, and a stop may take 35 | It waits 40 s, and says whom it kills | `TrueReportsIT` |
| After a first `up` failed, a corrected one never founded the cluster | The first run counted as the founding | A note in the first node's folder lasts until a node has saved anything. A wipe takes it along, so wiped folders still found nothing | `TrueReportsIT` |
| A sound backup in a pipe was "unfinished" | `restore` reads its file twice | It copies a pipe to a temporary file | `ImportIT` |
| * Of two backups with one name, one replaced the other | A check, and then a rename | A hard link, which fails if the name is taken | `BackupFileTest` |
| * `data = ../x` in a linked folder meant another folder than it does to the kernel | `..` was resolved as text | It is refused: following the link now would make an existing node look wiped | `NodeConfigTest` |
| * `node remove` could wait for ever | It gave up only for problems that `status` names | It exits with 1 after ten minutes in which nothing moved | `RemovalWatchTest` |
| Two `node drain --wait 700` outlived their drains' ten minutes, and both were called safe | The drain was asked for once | It is renewed while the command waits | `TrueReportsIT` |
| `import` printed a warning for each connection | Jedis was set to negotiate the protocol, which its plain connection can't | It uses the server's default | `ImportIT` |
| * A byte-order mark in a users file hid its first user | It counted as part of the name | It is dropped | `SecurityTest` |

**Cost.** A script that runs `down` where there may be no cluster must allow for exit status 1. Restoring from a pipe needs room for the backup in the temporary folder.
