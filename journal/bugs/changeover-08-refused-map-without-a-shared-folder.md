# A map that is now refused cannot be mended without a shared folder

`changeover/08`

**How it shows.** The gets from the changeover on ask for the map to be mended. The next start is then refused, since the file has other contents.

**Open.** That is an edit, and needs a launcher that sees every shard.
