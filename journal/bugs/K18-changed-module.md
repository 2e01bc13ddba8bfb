# K18: A job resumed with a changed library or module

State: fixed

**Found by** an independent tester (a model). A restored Python job imported a module that had changed since the freeze.

**Cause.** Only the program files that `floe run` names were checked.

**Fix.** `floe run` adds the libraries that `ldd` lists and the modules that the script's import statements lead to. It also follows a literal
name in `import_module` or `__import__`, and a binary program that is an argument of a wrapper such as `env`. Those of the
system and of Floe are left out, since each upgrade would pause every job. A list of what a process has loaded was rejected: it
misses a module that a later step imports.

**Cost.** Each launch reads up to 256 more files. Nodes with different builds of one need `floe resume --accept-program`.

**Test.** tests/bindings/test_program_dependencies.py and `test_a_changed_module_pauses_the_restored_job`.

**Final fix.** That missed a program that a script starts, `dlopen`, a computed module name and installed packages. The node now reports the digest of each
code file that a task executes or opens, and the job checks those too. One that is absent later is ignored, since it may have been temporary. The test is
`test_code_that_a_step_loads_keeps_the_restored_job_paused`.
