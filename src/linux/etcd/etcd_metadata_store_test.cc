#include "linux/etcd/etcd_metadata_store.h"

#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>
#include <random>

#include "linux/temporary_directory.h"

namespace floe {
namespace {

using testing::HasSubstr;

constexpr Duration kTimeout = 60s;
constexpr uint16_t kNodePort = 21000;

/// Runs real etcd members, each on its own loopback address.
class EtcdMetadataStoreTest : public testing::Test {
 protected:
  EtcdMetadataStoreTest() {
    EXPECT_TRUE(create_certificate_authority(root.get_path() / "authority"));
    for (size_t index = 0; index < 5; ++index) {
      credentials.push_back(*issue_node_credentials(root.get_path() / "authority", to_node_id(index), get_host(index),
                                                    get_directory(index)));
      stores.push_back(
          std::make_unique<EtcdMetadataStore>(loop, to_node_id(index), get_directory(index), credentials[index]));
    }
  }

  std::string get_host(size_t index) const { return fmt::format("{}.{}", subnet, index + 1); }
  std::filesystem::path get_directory(size_t index) const { return root.get_path() / std::to_string(index); }

  Ensemble make_ensemble(uint64_t id, uint8_t slot, size_t member_count) const {
    Ensemble ensemble{.id = id, .slot = slot, .authority = *create_ensemble_authority()};
    for (size_t index = 0; index < member_count; ++index) {
      ensemble.members.push_back({to_node_id(index), fmt::format("{}:{}", get_host(index), kNodePort)});
    }
    return ensemble;
  }
  /// Starts the members from `first_index` on.
  Result<> start_ensemble(const Ensemble& ensemble, size_t first_index = 0) {
    std::vector<Future<>> starts;
    for (size_t index = first_index; index < ensemble.members.size(); ++index) {
      starts.push_back(stores[index]->start_member(ensemble));
    }
    FLOE_RETURN_IF_ERROR(loop.run_until_ready(wait_for_all(std::move(starts))));
    return Ok{};
  }
  Result<VersionedValue> read_record(size_t index, uint64_t ensemble_id, Duration timeout = kTimeout) {
    return loop.run_until_ready(stores[index]->get(ensemble_id, "record", timeout));
  }
  Result<uint64_t> write_record(size_t index, uint64_t ensemble_id, uint64_t expected_revision, std::string_view text,
                                Duration timeout = kTimeout) {
    return loop.run_until_ready(
        stores[index]->compare_and_swap(ensemble_id, "record", expected_revision, Buffer::copy_from(text), timeout));
  }
  /// Writes `text` and returns its revision. On a busy machine an election can leave the outcome of a write unknown; a
  /// read then resolves it, as in EnsembleHost. A conflict on the first attempt is an error.
  Result<uint64_t> commit_record(size_t index, uint64_t ensemble_id, uint64_t expected_revision,
                                 std::string_view text) {
    const TimePoint deadline = loop.now() + 4 * kTimeout;
    Result<uint64_t> written = write_record(index, ensemble_id, expected_revision, text);
    if (written.has_error(ErrorCode::kConflict)) {
      return written;
    }
    while (!written && loop.now() < deadline) {
      const Result<VersionedValue> stored = read_record(index, ensemble_id);
      FLOE_RETURN_IF_ERROR(stored);
      if (stored->revision != expected_revision && stored->value.as_text() == text) {
        return stored->revision;
      }
      written = write_record(index, ensemble_id, expected_revision, text);
    }
    return written;
  }

  const std::string subnet = fmt::format("127.{}.{}", 1 + std::random_device()() % 254, std::random_device()() % 256);
  TemporaryDirectory root;
  EventLoop loop;
  std::vector<CredentialPaths> credentials;
  std::vector<std::unique_ptr<EtcdMetadataStore>> stores;
};

TEST_F(EtcdMetadataStoreTest, ComparesAndSwapsAcrossMembers) {
  ASSERT_TRUE(start_ensemble(make_ensemble(1, 0, 3)));
  EXPECT_EQ(read_record(0, 1)->revision, 0);
  const uint64_t revision = *commit_record(1, 1, 0, "");
  EXPECT_TRUE(write_record(2, 1, 0, "stale").has_error(ErrorCode::kConflict));
  EXPECT_TRUE(start_ensemble(make_ensemble(1, 0, 3)));
  EXPECT_EQ(read_record(2, 1)->revision, revision);

  std::string largest_value(8 << 20, '\0');
  std::ranges::generate(largest_value, [random = std::mt19937(1)]() mutable { return static_cast<char>(random()); });
  EXPECT_GT(*commit_record(2, 1, revision, largest_value), revision);
  EXPECT_TRUE(read_record(0, 1)->value.as_text() == largest_value);
  EXPECT_TRUE(write_record(2, 1, 0, largest_value + "x").has_error(ErrorCode::kInvalidArgument));
}

TEST_F(EtcdMetadataStoreTest, ServesOnlyWithMajority) {
  ASSERT_TRUE(start_ensemble(make_ensemble(1, 1, 5), /*first_index=*/1));
  const uint64_t revision = *commit_record(4, 1, 0, "first");
  stores[1].reset();
  EXPECT_EQ(read_record(2, 1)->value.as_text(), "first");
  stores[2]->stop_member(1);
  EXPECT_TRUE(read_record(2, 1).has_error(ErrorCode::kUnavailable));
  while (std::filesystem::exists(get_directory(2) / "etcd1")) {
    ASSERT_TRUE(loop.run_until_ready(sleep_for(loop, 10ms)));
  }
  EXPECT_TRUE(read_record(3, 1, 200ms).has_error(ErrorCode::kTimeout));
  EXPECT_TRUE(write_record(4, 1, revision, "second", 200ms).has_error(ErrorCode::kTimeout));
  EXPECT_FALSE(loop.run_until_ready(stores[2]->start_member(make_ensemble(1, 1, 5))));
}

TEST_F(EtcdMetadataStoreTest, SlotsAreIndependentAndSuccessorsAreEmpty) {
  ASSERT_TRUE(start_ensemble(make_ensemble(1, 0, 1)));
  ASSERT_TRUE(start_ensemble(make_ensemble(2, 1, 1)));
  ASSERT_TRUE(write_record(0, 1, 0, "one"));
  ASSERT_TRUE(write_record(0, 2, 0, "two"));
  Future<> superseded = stores[0]->start_member(make_ensemble(3, 0, 1));
  ASSERT_TRUE(start_ensemble(make_ensemble(4, 0, 1)));
  EXPECT_FALSE(loop.run_until_ready(std::move(superseded)));
  EXPECT_FALSE(stores[0]->is_member_running(1));
  EXPECT_EQ(read_record(0, 4)->revision, 0);
  EXPECT_EQ(read_record(0, 2)->value.as_text(), "two");
}

TEST_F(EtcdMetadataStoreTest, BothPortsRequireCertificateOfTheCluster) {
  ASSERT_TRUE(start_ensemble(make_ensemble(1, 0, 1)));
  ASSERT_TRUE(read_record(0, 1));
  const auto foreign_directory = root.get_path() / "foreign";
  ASSERT_TRUE(create_certificate_authority(foreign_directory));
  CredentialPaths foreign =
      *issue_node_credentials(foreign_directory, to_node_id(1), "127.0.0.1", foreign_directory / "node");
  WorkerPool workers(loop, 1);  // Its thread blocks SIGPIPE.
  for (const uint16_t port : {kNodePort + 1, kNodePort + 2}) {
    const auto connect = [&](CredentialPaths paths) {
      paths.authority_certificate = get_credential_paths(root.get_path() / "0/etcd0").authority_certificate;
      return loop.run_until_ready(workers.run<Ok>([&] {
        return EtcdClient({get_host(0), port}, paths).check_serving(kTimeout);
      }));
    };
    EXPECT_TRUE(connect(credentials[1]));
    EXPECT_FALSE(connect(foreign));
    EXPECT_FALSE(connect({}));
  }
}

TEST_F(EtcdMetadataStoreTest, IgnoresEnvironmentAndReleasesPreallocatedSpace) {
  ::setenv("ETCD_NAME", "conflicts-with-flag", 1);
  ASSERT_TRUE(start_ensemble(make_ensemble(1, 0, 1)));
  ::unsetenv("ETCD_NAME");
  ASSERT_TRUE(read_record(0, 1));
  const auto is_large = [](const std::filesystem::directory_entry& entry) {
    const uintmax_t size_limit = entry.path().filename() == "reserve" ? 2 << 20 : 1 << 20;
    return entry.is_regular_file() && entry.file_size() > size_limit;
  };
  const TimePoint deadline = loop.now() + kTimeout;
  while (std::ranges::any_of(std::filesystem::recursive_directory_iterator(get_directory(0)), is_large)) {
    ASSERT_LT(loop.now(), deadline);
    ASSERT_TRUE(loop.run_until_ready(sleep_for(loop, 10ms)));
  }
  EXPECT_TRUE(commit_record(0, 1, 0, "value"));
}

TEST_F(EtcdMetadataStoreTest, ConstructionDeletesOnlyItsLeftovers) {
  std::filesystem::create_directories(get_directory(0) / "etcd1/data");
  const EtcdMetadataStore store(loop, to_node_id(0), get_directory(0), credentials[0]);
  EXPECT_FALSE(std::filesystem::exists(get_directory(0) / "etcd1"));
  EXPECT_TRUE(std::filesystem::exists(credentials[0].certificate));
}

TEST_F(EtcdMetadataStoreTest, MemberStartsAfterTheNodesCredentialsBecomeUnreadable) {
  ASSERT_TRUE(std::filesystem::remove(credentials[0].authority_certificate));
  ASSERT_TRUE(std::filesystem::remove(credentials[0].revocation_list));
  ASSERT_TRUE(start_ensemble(make_ensemble(1, 0, 1)));
  EXPECT_TRUE(commit_record(0, 1, 0, "value"));
}

TEST_F(EtcdMetadataStoreTest, NamesTheCauseOfFailedStart) {
  EXPECT_THAT(start_ensemble({1, 0, {{to_node_id(0), "host"}}}).error().message,
              HasSubstr("\"host\" is not HOST:PORT"));
  EXPECT_THAT(start_ensemble({1, 0, {{to_node_id(1), "127.0.0.1:1"}}}).error().message, HasSubstr("not a member"));

  const std::string search_path = std::getenv("PATH");
  ::setenv("PATH", "/absent", 1);
  EXPECT_THAT(start_ensemble(make_ensemble(1, 0, 1)).error().message, HasSubstr("etcd-server"));
  ::setenv("PATH", search_path.c_str(), 1);

  const asio::ip::tcp::acceptor occupant(loop.get_context(), {asio::ip::make_address(get_host(0)), kNodePort + 1});
  ASSERT_TRUE(start_ensemble(make_ensemble(2, 0, 1)));
  EXPECT_THAT(read_record(0, 2).error().message, HasSubstr("address already in use"));
  EXPECT_FALSE(stores[0]->is_member_running(2));
}

}  // namespace
}  // namespace floe
