# A map that is now refused cannot be mended without a shared folder

`changeover/08`

**How it shows.** The gets from the changeover on ask for the map to be mended. The next start is then refused, since the file has other contents.

**Open.** That is an edit, and needs a launcher that sees every shard.

**An attempt** let the start take the changed file. That was built and run on a folder of 0.5.0. Where no job of this release had met the map, all
reads were right. After the refusal, which is when a user mends it, the gets were still refused: the refusal is stored with each shard's plan and
in the changeover's record, and both go by a name that does not depend on the map. It was not kept, since it would also take any other changed map, and
mix two sets of weights. A sound fix must put the map's digest into the plan's name, on machines that start empty too, and agree on the changeover again.

**Test.** `test_a_refused_map_can_be_mended_without_a_shared_folder`, in tests/known_issues/test_gains_and_upgrades.py.
