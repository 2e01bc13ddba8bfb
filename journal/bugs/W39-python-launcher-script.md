# W39: The script of a program whose own name ends in `.py` was no program file

State: fixed

Found by an independent tester (a model). `resume` exited with 0 after the script had been edited.

**Cause.** The search for the script began, and ended, at argument 0.

**Fix.** It begins at argument 1.

**Cost.** None.

**Test.** `test_script_of_a_python_launcher_is_a_program_file`.
