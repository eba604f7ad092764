# Right names turned vague, and wrong ones still left

**Found by** the outside check of [whose code vouches for a word](../../collector/whose-code-vouches.md). The first two were regressions of that change, and were never released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Methods in an image made by `jlink` were masked | Their classes are in `lib/modules`, which is no ZIP archive | Read the index of the image that the JVM has open | `test_classes_in_an_image_of_jlink_keep_their_names` |
| Routes had no names after `ruby -W:no-deprecated` or `node --max-http-header-size 32768` | The value's `e` was taken for `-e`, and the number for the script | Some letters take the rest of their word. The list for Node.js has the options with values that version 20's `--help` shows, but for its test runner's | `CommandLine.AnOptionsValueHidesNoScript` |
| One JVM's word left in another's path | A main class was taken for a script. No such file exists, so all got the same id of code | A JVM, or a program whose script is not found, is told apart by its command line and folder | `test_one_jvm_does_not_vouch_for_another` |
| A zipapp's generated function kept a customer's name | A file in an archive vouched for any name | Unpack the member and read its words | `test_a_zipapp_vouches_only_for_its_own_words` |

**Cost.** A deputy now also hands over Java's runtime images, and files that end in `.pyz`, `.pex`, `.egg` or `.whl`. Each JVM takes 8 more bytes for each class of its runtime. An archive's directory is read once for each of its source files on a stack. The time was not measured.

**Rejected.**

- To take the first argument that is a file for the script would need no list of options. But in `node app settings.js`, which runs `app.js`, the settings would vouch. So an unlisted option with a separate value still hides the script.
- To hand over every ZIP archive would let a collector that was taken over read documents and backups.

**Still open.**

- Bytecode without source, PHP's archives and a plain `.zip` vouch for any name.
- Two JVMs that differ only in `CLASSPATH` share their words.
- A deploy vouches for files that were generated before it. To trust only files of about the entry's age would mask those of an earlier deploy that the collector did not see. To remember which files were distrusted would pass the check's script, but not cover a file that was first sampled after the deploy.
