# field-6: a restore by root succeeds, and leaves a replica that cannot start under the systemd unit

**Found by** a model that tested other systems' public bug reports.

**How it showed.** A restore by root succeeded, and the replica's own user could then not open its data.

**Cause.** The files belonged to whoever ran the restore.

**Fix.** Root gives what it has made, in the data folder and in a store that is a folder, to the owner of the replica's folder.

**Not chosen.** Refusing root: saved backups are often root's alone.

**Test.** `what_root_restores_belongs_to_the_owner_of_the_replicas_folder`, which shows it when run as root.

**Cost.** One walk of those folders.
