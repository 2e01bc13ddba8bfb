"""Python signal handlers that raise while libfloe runs, so that Python calls them at the entry of a callback."""

import os
import signal
from pathlib import Path

from harness.processes import wait_until


def test_signal_between_steps_fails_the_job(cluster, jobs):
    cluster.create(2)
    setup = "import signal; signal.signal(signal.SIGUSR1, lambda *_: sys.exit(0))"
    step = """
        if task.step_index == 5 and task.index == 0:
            print(os.getpid(), file=open("process_id", "w"), flush=True)
            open("has_ended", "w")
            return floe.Step.NEXT
        if task.step_index == 5:
            wait_for_file("job.done")
            return floe.Step.NEXT
    """
    process = jobs.start_job("job", "--tasks=2", setup=setup, step=step)
    jobs.wait_for_file("has_ended")
    process_id = int((jobs.directory / "process_id").read_text())
    wait_until(lambda: ") S " in Path(f"/proc/{process_id}/stat").read_text(), "task 0 waits for task 1")
    os.kill(process_id, signal.SIGUSR1)
    jobs.create_files("job.done")
    assert process.wait(60) == 1 and "task 0" in cluster.get_job("job")["reason"]


def test_signal_during_list_regions_hides_no_region(cluster, run_script):
    cluster.create(1)
    run_script(f"""
        import signal
        client = floe.connect()
        client.open_array("array", 1)
        signal.signal(signal.SIGUSR1, signal.default_int_handler)
        os.kill({cluster.get_process_group(0)}, signal.SIGSTOP)

        def interrupt_call():
            while sys._current_frames()[threading.main_thread().ident].f_code.co_name != "list_regions":
                time.sleep(0.01)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            os.kill({cluster.get_process_group(0)}, signal.SIGCONT)

        threading.Thread(target=interrupt_call).start()
        pytest.raises((floe.Error, KeyboardInterrupt), client.list_regions)
    """, cluster)
