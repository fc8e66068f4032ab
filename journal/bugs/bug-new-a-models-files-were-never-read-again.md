# New: A scheduler that had seen a wrong tokenizer file refused its model until a restart

**Status:** fixed

**Found by:** an independent tester

**How it showed.** A model was published while its `tokenizer.json` was still being copied to a scheduler. That scheduler rightly refused, and then refused every later publication with the model, though the file was whole. A new version could not use the path of an old one either, and each copy of one tokenizer under a new path was built and kept for good.

**Cause.** Files were remembered by path for the life of the process, so that replacing one could not change a running model.

**Fix.** The loaded models are kept instead. Any other model is read from the disk as it is, and shares the tokenizer of a loaded one whose files have the same content.

**Test.** The last three of `tests/api/test_models.py`.

**Cost.** A tokenizer with new content still stays until the scheduler restarts, for the resumes of its removed model.
