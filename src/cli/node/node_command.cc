#include "cli/node/node_command.h"

#include <malloc.h>
#include <spdlog/async.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <asio/signal_set.hpp>
#include <csignal>
#include <thread>

#include "base/block_cache.h"
#include "base/discardable_memory.h"
#include "base/memory_shortage.h"
#include "base/signal_blocker.h"
#include "base/system_error.h"
#include "cli/cluster/node_launcher.h"
#include "cli/node/disk_mount.h"
#include "cli/node/exit_signals.h"
#include "cli/node/frame_estimate.h"
#include "cli/node/json_member_file.h"
#include "cli/node/metrics_server.h"
#include "cli/node/node_configuration.h"
#include "cli/node/node_cores.h"
#include "cli/node/rate_reloader.h"
#include "control/cut_format.h"
#include "linux/disk/creation_token_file.h"
#include "linux/disk/direct_disk.h"
#include "linux/disk/posix_shared_files.h"
#include "linux/etcd/etcd_metadata_store.h"
#include "linux/mapping/client_server.h"
#include "linux/mapping/memory_limit.h"
#include "linux/mapping/userfault_mapping.h"
#include "linux/network/revocation_list.h"
#include "linux/network/tls_network.h"
#include "linux/power/system_power_supply.h"
#include "linux/process/process_launcher.h"
#include "linux/process/task_file_syncer.h"
#include "linux/worker_pool.h"
#include "node/node.h"
#include "node/orderly_exit.h"

namespace floe::cli {
namespace {

constexpr Duration kHeapTrimPeriod = 2s;
constexpr Duration kTeardownTimeout = 10s;
constexpr size_t kMaxQueuedLogLineCount = 2048;

/// Writes the credentials that an invitation carries. An existing revocation list may be newer, and stays.
Result<> unpack_credentials(const NodeConfiguration& configuration) {
  const CredentialPaths paths = get_credential_paths(configuration.credentials_directory);
  for (const auto& [name, contents] : configuration.credential_files) {
    const Path path = configuration.credentials_directory / name;
    FLOE_RETURN_IF_ERROR(create_private_directory(configuration.credentials_directory));
    // An intact file is not written again, since the disk may be full.
    const Result<std::string> existing = read_text_file(path);
    if (path == paths.revocation_list ? !RevocationList::load(paths) : !existing || *existing != contents) {
      FLOE_RETURN_IF_ERROR(write_text_file(path, contents, 0600));
    }
  }
  return Ok{};
}

/// Returns the configuration with absolute paths and complete NodeOptions.
Result<NodeConfiguration> load_configuration(const NodeCommandOptions& options) {
  Result<NodeConfiguration> configuration = load_node_configuration(options.configuration_path);
  FLOE_RETURN_IF_ERROR(configuration);
  FLOE_RETURN_IF_ERROR(unpack_credentials(*configuration));
  NodeOptions& node = configuration->node;
  if (node.seeds.empty()) {
    Result<std::vector<NodeAddress>> seeds = read_seeds(configuration->seeds_file);
    FLOE_RETURN_IF_ERROR(seeds);
    node.seeds = *std::move(seeds);
  }
  if (!configuration->is_founder) {
    std::erase_if(node.seeds, [&](const NodeAddress& seed) { return seed.id == node.id; });
  }
  if (node.memory_limit == 0) {
    const auto is_local = [](const NodeAddress& seed) { return get_machine_name(seed.address) == kLocalMachineName; };
    node.memory_limit = get_default_memory_limit(get_usable_memory(), std::ranges::count_if(node.seeds, is_local));
  }
  node.absent_nodes = options.absent_nodes;
  node.power_on_cut = options.power_on_cut;
  return configuration;
}

/// A write to stderr can block without bound, so a thread does it. Destroying the result writes the queued lines.
std::shared_ptr<spdlog::details::thread_pool> start_log_writer() {
  const SignalBlocker blocker;  // The new thread inherits the mask.
  auto writer = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLogLineCount, 1);
  spdlog::set_default_logger(
      std::make_shared<spdlog::async_logger>("floe", std::make_shared<spdlog::sinks::stderr_sink_st>(), writer,
                                             spdlog::async_overflow_policy::overrun_oldest));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  spdlog::cfg::load_env_levels();
  return writer;
}

Result<> prepare_process() {
  std::signal(SIGPIPE, SIG_IGN);
  std::set_new_handler(wait_for_memory);
  // By default glibc returns the buffers of a transfer to the kernel after each burst, and faults them in again.
  constexpr int kRetainedHeapSize = 32 << 20;
  ::mallopt(M_MMAP_THRESHOLD, kRetainedHeapSize / 2);
  ::mallopt(M_TRIM_THRESHOLD, kRetainedHeapSize);
  ::mallopt(M_ARENA_MAX, 1);  // malloc_trim cannot shrink the end of any other arena.
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return make_system_error("raise the descriptor limit to {}", limit.rlim_max);
  }
  return Ok{};
}

/// glibc keeps the free pages inside its heaps, so a node's resident size would only ever rise.
void trim_heap_periodically(Timer& timer) {
  timer.start(kHeapTrimPeriod, [&timer] {
    ::malloc_trim(0);
    BlockCache::get_instance().release_idle_blocks();
    trim_heap_periodically(timer);
  });
}

/// Each call takes up to 0.2 s, so `pool` is not the compute pool. At this pace it fits into the waits of a job's
/// steps.
void prefault_memory_periodically(Timer& timer, WorkerPool& pool) {
  constexpr Duration kPrefaultPeriod = 1s;
  timer.start(kPrefaultPeriod, [&timer, &pool] {
    if (DiscardableMemory::needs_prefault()) {
      pool.run<Ok>([]() -> Result<> {
            DiscardableMemory::prefault_kept_memory();
            return Ok{};
          })
          .detach();
    }
    prefault_memory_periodically(timer, pool);
  });
}

/// The node reports a seal that is missing or damaged.
Future<> reserve_reloaded_frames(UserfaultMapping& mapping, Clock& clock, Disk& disk, const NodeOptions& options) {
  // A cluster that forms sooner gains nothing, and needs the processors.
  constexpr Duration kReserveDelay = 2s;
  co_await sleep_for(clock, kReserveDelay);
  if (mapping.has_lease()) {
    co_return Ok{};
  }
  const Buffer bytes = co_await disk.read_file(kSealFileName);
  const Result<wire::SealT> seal = decode_seal(bytes);
  if (const uint64_t size = seal && seal->record ? estimate_reloaded_size(*seal->record, options) : 0; size > 0) {
    spdlog::info("touching up to {} MiB for a job's frames until the cluster starts", size >> 20);
    mapping.reserve_frames(size);
  }
  co_return Ok{};
}

/// Ends the process with `exit_code` after kTeardownTimeout. The destructors join threads that may wait for a hung
/// disk.
void start_exit_timer(ExitCode exit_code) {
  const SignalBlocker blocker;
  create_thread([exit_code] {
    std::this_thread::sleep_for(kTeardownTimeout);
    ::_exit(static_cast<int>(exit_code));
  }).detach();
}

/// Sets `must_rejoin`, and updates `configuration`, if a new node is to replace this one.
Result<> run_on_linux(NodeConfiguration& configuration, const Path& configuration_path, bool& must_rejoin) {
  configuration.node.kill_timeout = find_kill_timeout();
  const NodeOptions& options = configuration.node;
  const CredentialPaths credentials = get_credential_paths(configuration.credentials_directory);
  EventLoop loop;
  loop.enable_wakeup_priority();
  loop.set_polling_enabled(configuration.is_polling_enabled);
  BlockCache::get_instance().set_total_size_limit(options.memory_limit);
  Timer trim_timer(loop);
  trim_heap_periodically(trim_timer);
  WorkerPool prefault_pool(loop, 1);
  Timer prefault_timer(loop);
  prefault_memory_periodically(prefault_timer, prefault_pool);
  std::random_device entropy;
  std::seed_seq seed{entropy(), entropy(), entropy(), entropy()};
  Random random(seed);
  WorkerPool compute(loop, get_compute_thread_limit());
  const auto mapping = UserfaultMapping::open(loop, compute);
  FLOE_RETURN_IF_ERROR(mapping);
  // The disk's lock comes before the metadata store, whose construction deletes files.
  const auto disk = DirectDisk::open(loop, configuration.disk_directory, configuration.disk_rate);
  FLOE_RETURN_IF_ERROR(disk);
  Result<CreationTokenFile> creation_token =
      CreationTokenFile::open(std::filesystem::absolute(configuration_path).parent_path());
  FLOE_RETURN_IF_ERROR(creation_token);
  const auto network = TlsNetwork::open(loop, {.self = options.id,
                                               .address = options.address,
                                               .credentials = credentials,
                                               .bytes_per_second = configuration.network_rate});
  FLOE_RETURN_IF_ERROR(network);
  RateReloader rate_reloader(loop, configuration_path, configuration, **disk, **network);
  EtcdMetadataStore metadata(loop, options.id, configuration.disk_directory / "etcd", credentials);
  std::error_code path_error;
  TaskFileSyncer task_files(loop, std::filesystem::canonical(configuration.disk_directory, path_error));
  ProcessLauncher launcher(loop, configuration.socket, (*mapping)->get_lease());
  launcher.set_undo_directory(configuration.undo_directory);
  task_files.set_written_files(launcher.get_written_files());
  launcher.set_launch_observer(std::bind_front(&TaskFileSyncer::add_task, &task_files));
  launcher.get_binder().set_binding_condition([&configuration] { return has_own_cores(configuration); });
  SystemPowerSupply power(loop, configuration.power_supply_directory, configuration.uses_logind);
  JsonMemberFile member_file(loop, configuration_path, options.cluster_id);
  PosixSharedFiles shared_files(loop);
  const Environment environment{loop,     random,   compute,     **network, **disk,      *creation_token, **mapping,
                                metadata, launcher, member_file, &power,    &task_files, &shared_files};

  reserve_reloaded_frames(**mapping, loop, **disk, options).detach();
  Node node(environment, options);
  const auto server = ClientServer::open(
      loop, configuration.socket, **mapping,
      [&](ClientId client, const Packet& request, ClientServer::ReplySink reply_sink) {
        node.handle_client_request(client, request, std::move(reply_sink));
      },
      [&](ClientId client) { node.handle_client_closed(client); });
  FLOE_RETURN_IF_ERROR(server);
  spdlog::info("floe {}: node {} of cluster {} listens on {}", FLOE_VERSION, options.id, options.cluster_id,
               options.address);

  Promise<> exit;
  const auto complete_exit = [&exit](Result<> result) { exit.set(std::move(result)); };
  ExitSignals signals(loop, [&](Duration kill_timeout) {
    launcher.get_supervisor().mark_node_exiting();
    const auto stop_timeout = std::chrono::duration_cast<std::chrono::microseconds>(get_exit_timeout(options) + 1min);
    ::sd_notify(0, fmt::format("STOPPING=1\nEXTEND_TIMEOUT_USEC={}", stop_timeout.count()).c_str());
    node.prepare_exit(kill_timeout).then(complete_exit);
  });
  node.wait_for_rejoin().then([&](const Result<>& result) {
    must_rejoin = result && !launcher.get_supervisor().is_node_exiting();
    configuration.node.detached_process_id = node.get_detached_process_id();
    complete_exit(result);
  });
  // The node is ready before the cluster is, since the other machines may start much later.
  ::sd_notifyf(0, "READY=1\nSTATUS=Node %zu listens on %s", to_index(options.id), options.address.c_str());
  node.run().then(complete_exit);
  Result<> result = loop.run_until_ready(exit.get_future());
  if (!must_rejoin) {
    start_exit_timer(result ? ExitCode::kSuccess : ExitCode::kFailure);
  }
  return result;
}

}  // namespace

Result<Report> run_node(const NodeCommandOptions& options) {
  if (options.launcher_descriptor >= 0) {
    watch_launcher(options.launcher_descriptor);
  }
  FLOE_RETURN_IF_ERROR(prepare_process());
  const auto log_writer = start_log_writer();
  Result<NodeConfiguration> configuration = load_configuration(options);
  FLOE_RETURN_IF_ERROR(configuration);
  if (!configuration->cores.empty() && !set_allowed_cores(0, configuration->cores)) {
    // The cuts must stay restorable on a machine with other cores.
    spdlog::error("{}", make_system_error("cannot run on cores {}", fmt::join(configuration->cores, ",")).message);
    configuration->cores.clear();
  }
  FLOE_RETURN_IF_ERROR(check_disk_mount(configuration->disk_directory,
                                        std::filesystem::absolute(options.configuration_path).parent_path()));
  if (!configuration->metrics_address.empty()) {
    // Protection matters more than its metrics.
    if (const Result<> result = start_metrics_server(configuration->metrics_address, configuration->socket); !result) {
      spdlog::error("{}", result.error().message);
    }
  }
  for (bool must_run = true; std::exchange(must_run, false);) {
    FLOE_RETURN_IF_ERROR(run_on_linux(*configuration, options.configuration_path, must_run));
    configuration->node.power_on_cut = kNoCut;
  }
  return Report();
}

}  // namespace floe::cli
