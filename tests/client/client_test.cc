#include "client/client.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csetjmp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <latch>
#include <numeric>

#include "client/space/space_mapping.h"
#include "client/threads.h"
#include "fake_node.h"
#include "floe/floe.h"
#include "ioctl_gate.h"
#include "ipc/frame.h"
#include "ipc/unix_socket.h"
#include "ipc/userfault.h"
#include "wire/admin.fbs.h"
#include "wire/client.fbs.h"
#include "wire/client_version.h"

namespace floe {
namespace {

using State = FakeNode::State;
using testing::HasSubstr;

thread_local sigjmp_buf sigbus_target;

uint64_t* get_page(PageIndex page) { return reinterpret_cast<uint64_t*>(kSpaceAddress + page * kPageSize); }
uint64_t load_word(PageIndex page) { return std::atomic_ref(*get_page(page)).load(); }
void store_word(PageIndex page, uint64_t value) { std::atomic_ref(*get_page(page)).store(value); }

uint64_t read_frame_word(State& state, PageIndex page) {
  uint64_t value = 0;
  state.mapping->read_frames(page * kPageSize, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

bool raises_sigbus(PageIndex page, Access access) {
  std::signal(SIGBUS, [](int) { siglongjmp(sigbus_target, 1); });
  if (sigsetjmp(sigbus_target, 1) != 0) {
    return true;
  }
  access == Access::kWrite ? store_word(page, 1) : static_cast<void>(load_word(page));
  return false;
}

class ClientTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(std::filesystem::path(socket_path).parent_path());
    node.emplace(socket_path);
    ASSERT_EQ(floe_connect(socket_path.c_str(), &client), FLOE_OK) << floe_get_last_error();
  }
  void TearDown() override {
    floe_disconnect(client);
    node.reset();
    std::filesystem::remove_all(directory);
  }

  void wait_until(const std::function<bool(State&)>& predicate) {
    while (!node->run(predicate)) {
      std::this_thread::sleep_for(1ms);
    }
  }
  /// Also waits for the node's thread for the client to end. A child that is forked as it does could inherit a held
  /// lock of AddressSanitizer.
  void disconnect_before_fork() {
    floe_disconnect(client);
    const auto is_worker = [](const auto& thread) {
      std::string name;
      std::ifstream(thread.second / "comm") >> name;
      return name == "floe-page-table";
    };
    wait_until([&](State&) { return std::ranges::none_of(*list_own_threads(), is_worker); });
  }
  size_t get_fault_count() {
    return node->run([](State& state) { return state.faults.size(); });
  }

  /// Runs `end_client` while a load and a call are blocked, and expects both, and all later ones, to fail.
  void expect_client_ends(floe_status expected_status, const std::function<void()>& end_client) {
    store_word(0, 1);
    node->run([](State& state) { state.ignores_faults = true; });
    uint64_t value = 0;
    auto load = std::async(std::launch::async, raises_sigbus, 1, Access::kRead);
    auto call = std::async(std::launch::async, floe_checkpoint, client, &value);
    wait_until([](State& state) { return state.faults.back().page == 1 && !state.unanswered_calls.empty(); });
    end_client();
    EXPECT_TRUE(load.get());
    EXPECT_EQ(call.get(), expected_status);
    EXPECT_TRUE(raises_sigbus(0, Access::kWrite));
    EXPECT_TRUE(raises_sigbus(2, Access::kRead));
    EXPECT_EQ(floe_read(client, get_page(0), &value, sizeof(value), -1), expected_status);
    floe_disconnect(client);
  }

  std::string directory = fmt::format("{}floe-client-{}", testing::TempDir(), ::getpid());
  std::string socket_path = directory + "/" + std::string(150, 'd') + "/socket";  // Longer than sun_path.
  std::optional<FakeNode> node;
  floe_client* client = nullptr;
};

TEST_F(ClientTest, FaultsOnlyForAccessThatIsNotAllowed) {
  store_word(3, 7);
  const PageFault fault = node->run([](State& state) { return state.faults.at(0); });
  EXPECT_EQ(fault.access, Access::kWrite);
  EXPECT_EQ(fault.thread_id, ::gettid());
  node->run([&](State& state) { state.mapping->map(fault.client, {3, 1}, Access::kRead); });
  ::madvise(get_page(3), kPageSize, MADV_DONTNEED);
  store_word(3, 8);
  node->run([](State& state) { state.mapping->write_protect(ipc::kAllPages); });
  ::madvise(get_page(3), kPageSize, MADV_DONTNEED);
  EXPECT_EQ(load_word(3), 8);
  EXPECT_EQ(get_fault_count(), 1);
  store_word(3, 9);
  EXPECT_EQ(get_fault_count(), 2);
  node->run([](State& state) { state.free_frames({3, 1}); });
  EXPECT_EQ(load_word(3), 0);
}

TEST_F(ClientTest, FrameOfACopyThatTheTaskHasUnmappedStaysButCannotBeRead) {
  store_word(0, 1);
  for (uint64_t phase = 1; phase <= 4; ++phase) {
    node->run([phase](State& state) {
      state.mapping->write_frames(5 * kPageSize, Buffer::copy_from(std::string(kPageSize, static_cast<char>(phase))));
      state.mapping->map_runs(std::array{PageGrant{state.faults.at(0).client, {5, 1}, Access::kRead, phase}});
    });
    EXPECT_EQ(load_word(5) & 0xff, phase);
    if (phase != 3) {  // The node must then remove the entry itself.
      client->mapping->get_revocations().end_phase(phase);
    }
    const uint64_t word = node->run([](State& state) {
      state.mapping->free_frames({5, 1});
      return read_frame_word(state, 5);
    });
    EXPECT_EQ(word & 0xff, phase % 2 == 0 ? phase : 0);
  }
  EXPECT_EQ(get_fault_count(), 1);
  EXPECT_EQ(load_word(5), 0);
  EXPECT_EQ(get_fault_count(), 2);
}

TEST_F(ClientTest, HaloOfManyPiecesHasEachPushAndIsRevokedWhole) {
  constexpr PageIndex kEndPage = 24;
  store_word(0, 1);
  for (uint64_t phase = 1; phase <= 4; ++phase) {
    node->run([phase](State& state) {
      std::vector<PageGrant> grants;
      for (PageIndex page = 2; page < kEndPage; page += 2) {
        const std::string contents(kPageSize, static_cast<char>(page + phase));
        state.mapping->write_frames(page * kPageSize, Buffer::copy_from(contents));
        grants.push_back({state.faults.at(0).client, {page, 1}, Access::kRead, phase});
      }
      state.mapping->map_runs(grants);
    });
    for (PageIndex page = 2; page < kEndPage; page += 2) {
      EXPECT_EQ(load_word(page) & 0xff, page + phase);
      EXPECT_EQ(node->run([page](State& state) { return read_frame_word(state, page); }) & 0xff, page + phase);
    }
    client->mapping->get_revocations().end_phase(phase);
    for (PageIndex page = 2; page < kEndPage; page += 2) {
      node->run([page](State& state) { state.mapping->free_frames({page, 1}); });
    }
  }
  for (PageIndex page = 2; page < kEndPage; page += 2) {
    EXPECT_EQ(load_word(page), 0);
  }
  EXPECT_EQ(get_fault_count(), kEndPage / 2);
}

TEST_F(ClientTest, BackgroundAllocationZeroesAKeptFrame) {
  store_word(0, 1);
  for (uint64_t phase = 1; phase <= 2; ++phase) {
    node->run([phase](State& state) {
      state.mapping->write_frames(5 * kPageSize, Buffer::copy_from(std::string(kPageSize, 'x')));
      state.mapping->map_runs(std::array{PageGrant{state.faults.at(0).client, {5, 1}, Access::kRead, phase}});
    });
    client->mapping->get_revocations().end_phase(phase);
    node->run([](State& state) { state.mapping->free_frames({5, 1}); });
  }
  node->run([](State& state) {
    EXPECT_NE(read_frame_word(state, 5), 0);
    state.mapping->allocate_frames_in_background({{4, 3}});
    EXPECT_EQ(read_frame_word(state, 5), 0);
  });
}

TEST_F(ClientTest, TaskThatServesACancelledRevocationNeitherHangsNorKeepsItsAccess) {
  store_word(0, 1);
  node->run([](State& state) {
    const ClientId client = state.faults.at(0).client;
    state.mapping->map_runs(std::array{PageGrant{client, {0, 1}, Access::kWrite, 1}});
    state.mapping->write_protect({0, 1});
    state.mapping->map(client, {0, 1}, Access::kWrite);
  });
  client->mapping->get_revocations().end_phase(1);
  store_word(0, 2);
  EXPECT_EQ(get_fault_count(), 1);
  node->run([](State& state) { state.mapping->write_protect({0, 1}); });
  store_word(0, 3);
  EXPECT_EQ(get_fault_count(), 2);
}

TEST_F(ClientTest, FailedPagesWorkOnceServable) {
  store_word(1, 5);
  store_word(2, 5);
  node->run([](State& state) {
    state.mapping->write_protect({1, 2});
    state.free_frames({2, 1});
    state.servable_run = {};
  });
  for (const PageIndex page : {0, 1, 2}) {
    EXPECT_TRUE(raises_sigbus(page, Access::kWrite));
  }
  node->run([](State& state) { state.servable_run = {0, 4}; });
  while (raises_sigbus(1, Access::kRead)) {  // The watchdog discards the poison.
  }
  EXPECT_EQ(load_word(1), 5);
  EXPECT_TRUE(raises_sigbus(4, Access::kRead));
  node->run([](State& state) { state.servable_run = {0, 5}; });
  floe_region region;
  ASSERT_EQ(floe_open_region(client, "grid", 5 * kPageSize, &region), FLOE_OK);
  EXPECT_FALSE(raises_sigbus(4, Access::kWrite));
}

TEST_F(ClientTest, ResetRollsClientBack) {
  expect_client_ends(FLOE_ROLLED_BACK, [&] {
    node->run([](State& state) {
      state.unanswered_calls.clear();
      state.mapping->reset(state.generation = 2);
      state.mapping->extend_lease(kForever);
      state.refusal_count = 2;
    });
  });
  ASSERT_EQ(floe_connect(socket_path.c_str(), &client), FLOE_OK);
  EXPECT_EQ(floe_get_generation(client), 2);
}

TEST_F(ClientTest, NodeExitRevokesAccess) {
  expect_client_ends(FLOE_DISCONNECTED, [&] { node.reset(); });
  node.emplace(socket_path);
  ASSERT_EQ(floe_connect(socket_path.c_str(), &client), FLOE_OK);
  EXPECT_EQ(load_word(0), 0);
}

TEST_F(ClientTest, WriteProtectStopsRunningStoppedAndExitingChild) {
  EXPECT_EQ(load_word(0), 0);
  const pid_t child = ::fork();
  if (child == 0) {
    floe_region region;
    FLOE_CHECK(floe_open_region(client, "grid", 1, &region) == FLOE_DISCONNECTED);
    floe_disconnect(client);
    FLOE_CHECK(floe_connect(socket_path.c_str(), &client) == FLOE_OK);
    for (uint64_t value = 1;; ++value) {
      store_word(0, value);
    }
  }
  uint64_t value = 0;
  for (const int signal : {SIGCONT, SIGSTOP, SIGKILL}) {
    wait_until([&](State&) { return load_word(0) > value; });
    ::kill(child, signal);
    const size_t fault_count = node->run([](State& state) {
      state.ignores_faults = true;
      state.mapping->write_protect({0, 1});
      return state.faults.size();
    });
    value = load_word(0);
    if (signal != SIGKILL) {
      ::kill(child, SIGCONT);
      wait_until([&](State& state) { return state.faults.size() > fault_count; });
      EXPECT_EQ(load_word(0), value);
      node->run([](State& state) { state.mapping->map(state.faults.back().client, {0, 1}, Access::kWrite); });
    }
  }
  ::waitpid(child, nullptr, 0);
  EXPECT_EQ(load_word(0), value);
}

TEST_F(ClientTest, BlockedWriteProtectionLosesNoStoreAndAllowsNoLaterOne) {
  std::atomic<uint64_t> stored_count = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ++std::atomic_ref(*get_page(0));
      ++stored_count;
    }
  });
  const auto protect_and_read = [](State& state) {
    state.ignores_faults = true;
    state.mapping->write_protect({0, 1});
    return read_frame_word(state, 0);
  };
  for (int round = 0; round < 20; ++round) {
    wait_until([&, start_count = stored_count.load()](State&) { return stored_count > start_count + 1; });
    const IoctlGate gate(UFFDIO_WRITEPROTECT);
    const uint64_t value = node->run(protect_and_read);
    std::this_thread::sleep_for(2ms);
    EXPECT_EQ(node->run(protect_and_read), value);
    node->run([](State& state) {
      state.ignores_faults = false;
      state.mapping->map(state.faults.back().client, {0, 1}, Access::kWrite);
    });
  }
  writer = {};
  EXPECT_EQ(load_word(0), stored_count);
}

TEST_F(ClientTest, GradualWriteProtectionLosesNoStoreAndAllowsNoLaterOne) {
  constexpr PageRun kPages{0, 8192};
  constexpr uint64_t kStride = 37;
  std::atomic<uint64_t> stored_count = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    for (PageIndex page = 0; !stop.stop_requested(); page = (page + kStride) % kPages.count) {
      ++std::atomic_ref(*get_page(page));
      ++stored_count;
    }
  });
  const auto sum_frames = [&](State& state) {
    uint64_t sum = 0;
    for (const PageIndex page : kPages.get_pages()) {
      sum += read_frame_word(state, page);
    }
    return sum;
  };
  const auto allow_writes = [&](State& state) {
    state.ignores_faults = false;
    state.allocate_missing_frames(kPages);
    state.mapping->map(state.faults.back().client, kPages, Access::kWrite);
  };
  wait_until([](State& state) { return !state.faults.empty(); });
  for (const bool is_client_hung : {false, true, false}) {
    node->run(allow_writes);
    wait_until([&, start_count = stored_count.load()](State&) { return stored_count > start_count + 1000; });
    const IoctlGate gate(is_client_hung ? UFFDIO_WRITEPROTECT : 0);
    const Future<> protection = node->run([&](State& state) {
      state.ignores_faults = true;
      Future<> future = state.mapping->write_protect_gradually(kPages);
      EXPECT_FALSE(future.is_ready());
      return future;
    });
    wait_until([&](State&) { return protection.is_ready(); });
    const uint64_t sum = node->run(sum_frames);
    std::this_thread::sleep_for(5ms);
    EXPECT_EQ(node->run(sum_frames), sum);
  }
  node->run(allow_writes);
  writer = {};
  EXPECT_EQ(node->run(sum_frames), stored_count);
}

TEST_F(ClientTest, ResetOfManyFramesRevokesAccessBeforeAnyNewLease) {
  constexpr PageRun kPages{0, 16384};
  store_word(0, 1);
  const Future<> reset = node->run([&](State& state) {
    state.allocate_missing_frames(kPages);
    state.mapping->map(state.faults.back().client, kPages, Access::kWrite);
    state.mapping->reset(state.generation = 2);
    state.mapping->extend_lease(kForever);
    EXPECT_FALSE(state.mapping->has_lease());
    return state.mapping->wait_for_reset();
  });
  wait_until([&](State&) { return reset.is_ready(); });
  EXPECT_TRUE(raises_sigbus(kPages.end() - 1, Access::kRead));
  EXPECT_TRUE(node->run([](State& state) {
    state.mapping->extend_lease(kForever);
    return state.mapping->has_lease();
  }));
}

TEST_F(ClientTest, BlockedMappingGrantsNoAccessThatWasWithdrawnMeanwhile) {
  const std::vector<uint64_t> words(3 * kPageSize / sizeof(uint64_t), 7);
  EXPECT_EQ(load_word(9), 0);
  {
    const IoctlGate gate(UFFDIO_CONTINUE);
    wait_until([](State& state) {
      state.allocate_missing_frames({0, 3});
      state.mapping->map(state.faults.back().client, {1, 1}, Access::kWrite);
      state.mapping->write_protect({1, 1});
      return IoctlGate::has_waiter();
    });
    ASSERT_EQ(floe_write(client, get_page(0) + 1, words.data(), 2 * kPageSize, -1), FLOE_OK);
    EXPECT_EQ(node->run([](State& state) { return read_frame_word(state, 1); }), 7);
  }
  EXPECT_THAT((std::array{load_word(0), load_word(1), load_word(2)}), testing::ElementsAre(0, 7, 7));
  const size_t fault_count = get_fault_count();
  store_word(1, 8);
  EXPECT_GT(get_fault_count(), fault_count);
}

enum class Readers : uint8_t { kOld, kBlockingAllSignals, kNew };

class FenceTest : public ClientTest, public testing::WithParamInterface<Readers> {};
INSTANTIATE_TEST_SUITE_P(, FenceTest, testing::Values(Readers::kOld, Readers::kBlockingAllSignals, Readers::kNew));

// The frame changes while the lease is lapsed, as the page would on another node. No thread may see it before a
// renewal.
TEST_P(FenceTest, NoThreadOutrunsTheFenceAfterAStop) {
  constexpr uint64_t kThreadCount = 8;
  const auto set_word = [&](uint64_t value) {
    node->run(
        [&](State& state) { state.mapping->write_frames(0, Buffer::copy_from(std::as_bytes(std::span(&value, 1)))); });
  };
  disconnect_before_fork();
  node->run([](State& state) { state.mapping->reset(state.generation = 2); });
  const auto extend_lease = [&] {
    node->run([](State& state) { state.mapping->extend_lease(state.mapping->read_lease_clock() + 300ms); });
  };
  void* shared = ::mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  auto& reader_count_by_value = *new (shared) std::array<std::atomic<uint64_t>, 3>();
  const pid_t child = ::fork();
  if (child == 0) {
    if (GetParam() == Readers::kBlockingAllSignals) {
      sigset_t all_signals;
      ::sigfillset(&all_signals);
      ::pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    }
    if (GetParam() == Readers::kNew) {
      FLOE_CHECK(floe_connect(socket_path.c_str(), &client) == FLOE_OK && load_word(0) == 0);
    }
    std::latch connected(1);
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (uint64_t index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([&] {
        connected.wait();
        for (uint64_t seen_value = 3;;) {
          if (const uint64_t value = load_word(0); value != std::exchange(seen_value, value)) {
            ++reader_count_by_value.at(value);
          }
        }
      });
    }
    FLOE_CHECK(GetParam() == Readers::kNew || floe_connect(socket_path.c_str(), &client) == FLOE_OK);
    connected.count_down();
    threads.clear();
  }
  const auto renew_until_all_read = [&](uint64_t value) {
    while (reader_count_by_value[value] < kThreadCount) {
      extend_lease();
      std::this_thread::sleep_for(1ms);
    }
  };
  renew_until_all_read(0);
  ::kill(child, SIGSTOP);
  ::waitpid(child, nullptr, WUNTRACED);
  std::this_thread::sleep_for(400ms);
  set_word(1);
  ::kill(child, SIGCONT);
  std::this_thread::sleep_for(200ms);
  set_word(2);
  renew_until_all_read(2);
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  EXPECT_EQ(reader_count_by_value[1], 0);
  ::munmap(shared, kPageSize);
}

// The C library makes every thread repeat this call, through the signal that the fence shares with it.
TEST_F(ClientTest, ChangingTheUserIdStillReachesAllThreads) { EXPECT_EQ(::seteuid(::geteuid()), 0); }

TEST_F(ClientTest, ThreadsTransferConcurrently) {
  std::vector<std::jthread> threads;
  for (const uint64_t index : {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}) {
    threads.emplace_back([this, index] {
      std::vector<uint64_t> expected(index % 2 == 0 ? 1'200'000 : 10);
      std::iota(expected.begin(), expected.end(), index);
      std::vector<uint64_t> actual(expected.size());
      uint64_t* shared = get_page(index * 4096) + 1;
      EXPECT_EQ(floe_write(client, shared, expected.data(), expected.size() * sizeof(uint64_t), -1), FLOE_OK);
      EXPECT_EQ(floe_read(client, shared, actual.data(), actual.size() * sizeof(uint64_t), -1), FLOE_OK);
      EXPECT_TRUE(actual == expected);
    });
  }
  threads.clear();
  EXPECT_EQ(floe_read(client, get_page(4096) + 1, get_page(8000), sizeof(uint64_t), -1), FLOE_OK);
  EXPECT_EQ(load_word(8000), 1);
}

TEST_F(ClientTest, LargeWriteIsVisibleAtOnceInUnmappedAndMappedPages) {
  constexpr PageIndex kPageCount = 1024;
  for (uint64_t value = 1; value <= 8; ++value) {
    const std::vector<uint64_t> words(kPageCount * kPageSize / sizeof(uint64_t), value);
    ASSERT_EQ(floe_write(client, get_page(0), words.data(), kPageCount * kPageSize, -1), FLOE_OK);
    EXPECT_EQ(load_word(kPageCount - 1), value);  // Only the first of these faults.
  }
}

TEST_F(ClientTest, SecondOfTwoConcurrentConnectsIsAnInvalidArgument) {
  for (int round = 0; round < 20; ++round) {
    floe_disconnect(client);
    std::array<floe_client*, 2> clients{};
    std::latch started(2);
    const auto connect_client = [&](size_t index) {
      started.arrive_and_wait();
      return floe_connect(socket_path.c_str(), &clients[index]);
    };
    auto other_status = std::async(std::launch::async, connect_client, 1);
    const floe_status status = connect_client(0);
    EXPECT_THAT((std::array{status, other_status.get()}),
                testing::UnorderedElementsAre(FLOE_OK, FLOE_INVALID_ARGUMENT));
    client = clients[status == FLOE_OK ? 0 : 1];
  }
}

TEST_F(ClientTest, RejectsBadInput) {
  uint64_t value = 0;
  EXPECT_EQ(floe_read(client, &value, &value, sizeof(value), -1), FLOE_INVALID_ARGUMENT);
  EXPECT_THAT(floe_get_last_error(), HasSubstr("outside every region"));
  EXPECT_EQ(floe_write(client, get_page(0), nullptr, 1, -1), FLOE_INVALID_ARGUMENT);
  EXPECT_EQ(floe_connect(socket_path.c_str(), &client), FLOE_INVALID_ARGUMENT);
  for (const char filler : {'\0', '\xff'}) {
    const FileDescriptor socket = *ipc::connect_unix_socket(socket_path);
    const std::string garbage(8, filler);
    ASSERT_EQ(::send(socket.get(), garbage.data(), garbage.size(), 0), 8);
    EXPECT_EQ(::recv(socket.get(), &value, sizeof(value), 0), 0);
  }
  EXPECT_EQ(floe_read(client, get_page(0), &value, sizeof(value), -1), FLOE_OK);
}

TEST_F(ClientTest, KilledNodeRevokesAccessAndLeavesReplaceableSocket) {
  disconnect_before_fork();
  node.reset();
  const pid_t child = ::fork();
  if (child == 0) {
    node.emplace(socket_path);
    ::pause();
  }
  while (floe_connect(socket_path.c_str(), &client) != FLOE_OK) {
    std::this_thread::sleep_for(1ms);
  }
  store_word(0, 1);
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  EXPECT_TRUE(raises_sigbus(1, Access::kRead));
  EXPECT_TRUE(raises_sigbus(0, Access::kWrite));
  node.emplace(socket_path);
  EXPECT_TRUE(ipc::connect_unix_socket(socket_path));
}

TEST_F(ClientTest, ClientThatNeverReadsIsPaused) {
  const FileDescriptor socket = *ipc::connect_unix_socket(socket_path);
  const auto send_request = [&](Packet request) {
    wire::set_envelope(request, wire::MessageKind::kRequest, 1, kAnyGeneration, wire::kClientProtocolVersion);
    EXPECT_TRUE(*ipc::OutgoingFrame(request).send(socket.get()));
  };
  for (int index = 0; index < 20; ++index) {
    send_request(wire::encode(wire::CutRequestT{}));
    send_request(wire::encode(wire::ReadMemoryRequestT{.size = size_t{8} << 20}));
  }
  wait_until([](State& state) { return state.unanswered_calls.size() >= 8; });
  uint64_t value = 0;
  EXPECT_EQ(floe_read(client, get_page(0), &value, sizeof(value), -1), FLOE_OK);
  EXPECT_EQ(node->run([](State& state) { return state.unanswered_calls.size(); }), 8);
}

TEST_F(ClientTest, SnapshotOfTheLastCutFollowsCheckpoints) {
  node->run([](State& state) { state.checkpoint_count = 2; });
  floe_snapshot* snapshot = nullptr;
  ASSERT_EQ(floe_open_snapshot(socket_path.c_str(), "data", FLOE_LAST_CUT, &snapshot), FLOE_OK);
  EXPECT_EQ(floe_get_snapshot_cut(snapshot), 3);
  floe_close_snapshot(snapshot);
  EXPECT_EQ(floe_open_snapshot(socket_path.c_str(), "data", 2, &snapshot), FLOE_NOT_FOUND);
}

TEST(UserfaultTest, OldKernelErrorNamesFeatureAndVersion) {
  EXPECT_THAT(ipc::check_userfault_features(~ipc::kPoisonFeature).error().message,
              HasSubstr("lacks POISON: Floe needs Linux 6.6"));
}

}  // namespace
}  // namespace floe
