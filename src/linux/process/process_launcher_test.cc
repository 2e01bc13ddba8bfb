// These tests also cover ChildProcess and ProcessSupervisor.
#include "linux/process/process_launcher.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <thread>

#include "base/signal_blocker.h"
#include "linux/process/child_process.h"

namespace floe {
namespace {

using testing::HasSubstr;

bool wait_for_process_exit(const FileDescriptor& process) {
  pollfd request{process.get(), POLLIN};
  return ::poll(&request, 1, 60'000) == 1;
}

class ProcessLauncherTest : public testing::Test {
 protected:
  ProcessLauncherTest() { lease->set_expiry(kForever); }

  Result<> launch(const TaskCommand& command) {
    TaskCallbacks callbacks{[this](bool is_stderr, std::string_view text) { (is_stderr ? errors : output) += text; },
                            [] {},
                            [this](ExitStatus status) {
                              process.reset();
                              exit.set(status);
                            }};
    auto launched = launcher.launch(command, std::move(callbacks));
    FLOE_RETURN_IF_ERROR(launched);
    process = *std::move(launched);
    return Ok{};
  }
  void launch_script(const std::string& script) {
    ASSERT_TRUE(launch({"/bin/sh", {"name", "-c", script}, {"PATH=/usr/bin:/bin", "A=1", "FLOE_SOCKET=old"}, "/usr"}));
  }
  ExitStatus wait_for_exit() { return *loop.run_until_ready(exit.get_future()); }

  /// Returns the pidfds of the process ids that the script prints, one on each line. Does not run the event loop.
  std::vector<FileDescriptor> open_printed_processes(ptrdiff_t process_count) {
    while (std::ranges::count(output, '\n') < process_count) {
      std::this_thread::sleep_for(1ms);
      process->drain_output();
    }
    std::vector<FileDescriptor> processes;
    std::istringstream lines(output);
    for (pid_t process_id = 0; lines >> process_id;) {
      processes.push_back(open_process(process_id));
    }
    return processes;
  }

  EventLoop loop;
  std::unique_ptr<MappingLease> lease = *MappingLease::open();
  ProcessLauncher launcher{loop, "/run/floe/socket", *lease};
  std::string output;
  std::string errors;
  Promise<ExitStatus> exit;
  std::unique_ptr<TaskProcess> process;
};

TEST_F(ProcessLauncherTest, PassesCommandAndReportsExitCode) {
  launch_script("cat; echo $0 $A $FLOE_SOCKET $(pwd) $HOME; echo failed >&2; exit 7");
  EXPECT_EQ(wait_for_exit().exit_code, 7);
  EXPECT_EQ(output, "name 1 /run/floe/socket /usr\n");
  EXPECT_EQ(errors, "failed\n");
}

TEST_F(ProcessLauncherTest, ProcessLeadsAGroupInTheSessionOfTheNode) {
  launch_script("set -- $(cat /proc/$$/stat); echo $(($5 - $$)) $6");
  wait_for_exit();
  EXPECT_EQ(output, fmt::format("0 {}\n", ::getsid(0)));
}

TEST_F(ProcessLauncherTest, DeliversAllOutputBeforeExit) {
  launch_script("head -c 5000000 /dev/zero; sleep 0.01; head -c 5000000 /dev/zero");
  EXPECT_TRUE(wait_for_exit().is_success());
  EXPECT_EQ(output.size(), 10'000'000);
}

TEST_F(ProcessLauncherTest, DeliversTheOutputOfAFilterThatOutlivesTheProcess) {
  launch_script("(while kill -0 $$; do sleep 0.01; done; sleep 2; echo last) &");
  EXPECT_TRUE(wait_for_exit().is_success());
  EXPECT_EQ(output, "last\n");
}

TEST_F(ProcessLauncherTest, InheritsNoDescriptor) {
  const FileDescriptor inheritable(::open("/dev/null", O_RDONLY));
  launch_script("ls /proc/$$/fd; true");
  wait_for_exit();
  EXPECT_EQ(output, "0\n1\n2\n");
}

TEST_F(ProcessLauncherTest, ResetsSignalMaskAndDispositions) {
  const SignalBlocker signal_blocker;
  const auto previous_handler = ::signal(SIGPIPE, SIG_IGN);
  launch_script("kill -PIPE $$");
  ::signal(SIGPIPE, previous_handler);
  EXPECT_EQ(wait_for_exit().signal, SIGPIPE);
}

TEST_F(ProcessLauncherTest, NamesThePathThatFailed) {
  EXPECT_THAT(launch({"/absent/program", {"name"}}).error().message, HasSubstr("/absent/program: No such file"));
  EXPECT_THAT(launch({"/dev/null", {"name"}}).error().message, HasSubstr("/dev/null: Permission denied"));
  EXPECT_THAT(launch({"/bin/sh", {"name"}, {}, "/absent"}).error().message, HasSubstr("working directory /absent"));
}

TEST_F(ProcessLauncherTest, KillEndsDescendantsAndOrphans) {
  launch_script("(sleep 600 & echo $!); sh -c 'sleep 600 & echo $!; wait' & echo $!; wait");
  const std::vector<FileDescriptor> descendants = open_printed_processes(3);
  process->kill();
  EXPECT_EQ(wait_for_exit().signal, SIGKILL);
  EXPECT_TRUE(std::ranges::all_of(descendants, wait_for_process_exit));
}

TEST_F(ProcessLauncherTest, OrphansOfASuccessfulProcessEndBeforeItsExitIsReported) {
  launch_script("sleep 600 >&- 2>&- & echo $!; setsid env -i sleep 600 >&- 2>&- & echo $!");
  const std::vector<FileDescriptor> orphans = open_printed_processes(2);
  EXPECT_TRUE(wait_for_exit().is_success());
  for (const FileDescriptor& orphan : orphans) {
    pollfd request{orphan.get(), POLLIN};
    EXPECT_EQ(::poll(&request, 1, 0), 1);
  }
}

TEST_F(ProcessLauncherTest, ProcessThatStartsWithoutALeaseWaitsForIt) {
  lease->set_expiry({});
  launch_script("sleep 1; echo finished");
  ASSERT_TRUE(loop.run_until_ready(sleep_for(loop, 1500ms)));
  EXPECT_EQ(output, "");
  lease->set_expiry(kForever);
  EXPECT_TRUE(wait_for_exit().is_success());
  EXPECT_EQ(output, "finished\n");
}

TEST_F(ProcessLauncherTest, DestructorKillsAndReaps) {
  launch_script("echo $$; exec sleep 600");
  open_printed_processes(1);
  process.reset();
  while (::kill(std::stoi(output), 0) == 0) {  // Succeeds for a zombie.
    ASSERT_TRUE(loop.run_until_ready(sleep_for(loop, 1ms)));
  }
  EXPECT_TRUE(exit.is_pending());
}

TEST(ChildProcessTest, DiesWithTheSpawningThread) {
  EventLoop loop;
  std::unique_ptr<ChildProcess> child;
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(::pipe2(pipe_ends.data(), O_CLOEXEC), 0);
  const FileDescriptor reader(pipe_ends[0]);
  const FileDescriptor writer(pipe_ends[1]);
  std::thread([&] {
    child = *ChildProcess::spawn(
        loop, {.program = "sh", .arguments = {"sh", "-c", "echo; exec sleep 60"}, .output_descriptor = writer.get()});
    // ThreadSanitizer turns vfork into fork, which returns before the child has set its parent-death signal.
    char newline = 0;
    EXPECT_EQ(::read(reader.get(), &newline, 1), 1);
  }).join();
  EXPECT_EQ(loop.run_until_ready(child->wait_for_exit())->signal, SIGKILL);
}

TEST(ChildProcessTest, IgnoresTheQueuedExitOfADestroyedChild) {
  EventLoop loop;
  std::unique_ptr<ChildProcess> child = *ChildProcess::spawn(loop, {.program = "sleep", .arguments = {"sleep", "60"}});
  asio::posix::stream_descriptor earlier_event(loop.get_context(), ::eventfd(1, EFD_CLOEXEC));
  earlier_event.async_wait(asio::posix::descriptor_base::wait_read, [&](std::error_code /*error*/) {
    child.reset();
    child = *ChildProcess::spawn(loop, {.program = "sleep", .arguments = {"sleep", "60"}});
  });
  child->kill();
  ASSERT_TRUE(wait_for_process_exit(open_process(child->get_process_id())));
  loop.get_context().poll();  // One epoll_wait returns both events.
  EXPECT_TRUE(child->is_running());
}

}  // namespace
}  // namespace floe
