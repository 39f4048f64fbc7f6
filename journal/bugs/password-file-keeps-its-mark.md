# A password file's byte-order mark became part of the password

**Verdict.** Files that people edit are read by `TextFiles`, as UTF-8, and any other encoding is refused with the file's name. A mark or blanks around a password
are ignored where it is hashed and checked. A padded password costs one more slow hash if it is wrong or was hashed by 0.5.0. Others cost nothing more.

**Found by** an independent tester (a model), and then by saving each kind of file as Windows editors and shells do. `EditedFilesTest` failed 12 of its 15 cases before.

| File | Before | Now |
|---|---|---|
| A password, with a mark or a blank at its end | `user` said "Saved", and the typed password was refused | Works typed, from the file, and through `$(cat FILE)`, which keeps a carriage return |
| A gateway's password, with a second line of one blank | That blank was a password | It is passed over |
| Password, users or `ca.key`, in UTF-16 or Windows-1252 | "Input length = 1" | "FILE is not UTF-8 text". A cursor gets the same |
| A certificate with blanks at its lines' ends | "File does not contain valid certificates" | Works, as keys do |
| A certificate or key in UTF-16 | Refused without the cause | Refused with it |

| Option that lost (reasoned, not built) | Why |
|---|---|
| Drop the mark when the file is read | A hash from 0.5.0 includes it, so an upgraded client would be locked out, also by nodes that are not upgraded yet. Clients therefore send the line as before |
| Refuse a new password that ends in a blank | A client with such a file would still hear only "wrong password" |
| Read PEM files as UTF-8 too | Comments in other encodings work today, and would stop a node after the upgrade |

**What remains.** A node of 0.5.0 refuses a padded password that the newer `user` has hashed, until it is upgraded. A hash from 0.5.0 still needs its padding, until the password is changed.
Composed and decomposed accents are different passwords. `import` drops the mark from a Redis password but keeps blanks, since that server may count them.
