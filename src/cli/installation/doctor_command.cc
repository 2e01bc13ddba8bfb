#include "cli/installation/doctor_command.h"

#include <fcntl.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <regex>

#include "base/system_error.h"
#include "base/units.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/installation/ups_client_check.h"
#include "cli/waiting.h"
#include "ipc/userfault.h"
#include "linux/disk/backing_store.h"
#include "linux/disk/disk_quota.h"
#include "linux/etcd/etcd_program.h"
#include "linux/mapping/memory_limit.h"
#include "linux/network/tls_connection.h"
#include "linux/power/sysfs_battery.h"
#include "linux/power/system_power_supply.h"
#include "linux/power/ups_client.h"
#include "linux/process/child_process.h"

namespace floe::cli {
namespace {

namespace fs = std::filesystem;

enum class Severity : uint8_t { kOk, kWarning, kError };
constexpr std::array kSeverityNames = {"ok", "warning", "error"};

struct Finding {
  std::string name;
  Severity severity = Severity::kOk;
  std::string detail;
  std::string fix;
};

Finding check_kernel() {
  utsname system{};
  ::uname(&system);
  if (const Result<FileDescriptor> userfault = ipc::open_userfault(); !userfault) {
    return {"kernel", Severity::kError, userfault.error().message,
            "install a newer kernel (Debian 12: linux-image-6.12-amd64); in a container, permit the userfaultfd call"};
  }
  if (const Result<> policy = check_overcommit_policy(); !policy) {
    return {"kernel", Severity::kError, policy.error().message, "add vm.overcommit_memory=0 to /etc/sysctl.d"};
  }
  return {"kernel", Severity::kOk, fmt::format("Linux {} has every userfaultfd feature needed", &system.release[0])};
}

Finding check_kernel_mode_faults() {
  return {"userfaultfd", Severity::kOk,
          ipc::are_kernel_faults_permitted()
              ? "kernel-mode faults are permitted, so buffered io_uring and AIO requests accept region pointers too"
              : "synchronous I/O accepts region pointers; io_uring and AIO would need access to /dev/userfaultfd"};
}

Finding check_etcd() {
  const Result<std::string> version = check_etcd_program();
  if (version) {
    return {"etcd", Severity::kOk, fmt::format("etcd {} accepts the flags of Floe's members", *version)};
  }
  return {"etcd", Severity::kError, version.error().message,
          "install etcd 3.4.16 or later: apt install etcd-server; systemctl disable --now etcd"};
}

/// Whether `systemctl` confirms `query` for the unit of Debian's package.
bool query_etcd_unit(EventLoop& loop, const std::string& query) {
  constexpr Duration kQueryTimeout = 10s;
  const FileDescriptor output(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  const auto process = ChildProcess::spawn(loop, {.program = "systemctl",
                                                  .arguments = {"systemctl", query, "etcd.service"},
                                                  .output_descriptor = output.get(),
                                                  .error_descriptor = output.get()});
  const Result<ExitStatus> status =
      process ? loop.run_until_ready(with_timeout(loop, (*process)->wait_for_exit(), kQueryTimeout)) : process.error();
  return status && status->is_success();
}

Finding check_etcd_service() {
  const Path settings_path = "/etc/default/etcd";
  EventLoop loop;
  if (!query_etcd_unit(loop, "is-active") && !query_etcd_unit(loop, "is-enabled")) {
    return {"etcd service", Severity::kOk, "etcd.service, which Floe does not use, is off"};
  }
  const Result<std::string> settings = read_text_file(settings_path, kMaxConfigurationSize);
  const std::regex authentication(R"((^|\n)\s*ETCD_CLIENT_CERT_AUTH=["']?(true|1))");
  if (settings && std::regex_search(*settings, authentication)) {
    return {"etcd service", Severity::kOk, "etcd.service, which Floe does not use, requires client certificates"};
  }
  return {"etcd service", Severity::kWarning,
          fmt::format("etcd.service, which Floe does not use, is on, and {} requires no authentication",
                      settings_path.native()),
          "systemctl disable --now etcd"};
}

Finding check_shared_memory() {
  constexpr const char* kDirectory = "/dev/shm";
  if (const FileDescriptor file(::open(kDirectory, O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600)); !file) {
    return {"shared memory", Severity::kError, make_system_error("create a file in {}", kDirectory).message,
            "mount a tmpfs there, read-write and with mode 1777"};
  }
  return {"shared memory", Severity::kOk, fmt::format("{} is writable", kDirectory)};
}

/// Returns the bytes per second of synced direct writes to an unnamed file.
Result<double> measure_write_rate(const Path& directory) {
  alignas(kPageSize) static std::array<char, size_t{1} << 20> block;
  constexpr size_t kBlockCount = 32;
  block.fill('f');
  const FileDescriptor file(::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0600));
  if (!file) {
    return make_system_error("create a file for direct I/O in {}", directory.native());
  }
  const TimePoint start_time = get_time();
  for (size_t index = 0; index < kBlockCount; ++index) {
    FLOE_RETURN_IF_ERROR(write_all(file.get(), {block.data(), block.size()}, directory));
  }
  if (::fdatasync(file.get()) != 0) {
    return make_system_error("sync a file in {}", directory.native());
  }
  return static_cast<double>(kBlockCount * block.size()) / to_seconds(get_time() - start_time);
}

Finding check_disk(Path directory) {
  const std::string fix = "set disk_directory to a writable directory on a local disk with ext4 or XFS";
  while (!fs::exists(directory)) {
    directory = directory.parent_path();
  }
  const Result<double> rate = measure_write_rate(directory);
  if (const Result<std::string> problem = describe_nonlocal_directory(directory); !problem || !problem->empty()) {
    return {"disk", rate ? Severity::kWarning : Severity::kError, problem ? *problem : problem.error().message, fix};
  }
  if (!rate) {
    return {"disk", Severity::kError, rate.error().message, fix};
  }
  return {"disk", Severity::kOk,
          fmt::format("{} has {} free, and syncs {:.0f} MB/s", directory.native(),
                      format_size(measure_free_bytes(directory)), *rate / 1e6)};
}

Finding check_credentials(const NodeConfiguration& configuration) {
  const CredentialPaths paths = get_credential_paths(configuration.credentials_directory);
  if (!configuration.credential_files.empty() && !fs::exists(paths.private_key)) {
    return {"credentials", Severity::kOk, "the node unpacks them from its configuration when it first starts"};
  }
  const Result<TlsContext> context = create_tls_context(paths, configuration.node.id);
  const Result<RevocationList> list = context ? RevocationList::load(paths) : context.error();
  if (!list || list->contains(configuration.node.id)) {
    return {"credentials", Severity::kError, list ? "this node's certificate is revoked" : list.error().message,
            "copy the machine's directory from `floe init` again, owned by this account, or use `floe invite`"};
  }
  if ((fs::status(paths.private_key).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
      fs::perms::none) {
    return {"credentials", Severity::kError, "other accounts can use the private key",
            "chmod 600 " + paths.private_key.native()};
  }
  return {"credentials", Severity::kOk, fmt::format("the key and certificate of node {}", configuration.node.id)};
}

Finding check_ups(const std::string& url, Duration deadline) {
  Result<UpsReading> reading = query_ups(url, kUpsQueryTimeout);
  if (!reading) {
    return {"ups", Severity::kError, fmt::format("{}: {}", url, reading.error().message),
            "start the server and its driver, and check LISTEN in upsd.conf or NISIP in apcupsd.conf"};
  }
  if (reading->runtime == 0s && !reading->is_battery_low) {
    reading->runtime.reset();
  }
  const std::string detail = fmt::format(
      "{} reports {:?} and {}", url, reading->status,
      reading->runtime ? fmt::format("a runtime of {:.0f} s", to_seconds(*reading->runtime)) : "no runtime");
  if (!reading->defect.empty() || reading->runtime.value_or(deadline) < deadline) {
    return {"ups", Severity::kWarning, detail,
            reading->defect.empty() ? "lower the deadline to the runtime, or test the battery" : reading->defect};
  }
  if (reading->report_delay > deadline / 20) {
    return {
        "ups", Severity::kWarning,
        fmt::format("{}, up to {:g} s late, which shortens the deadline", detail, to_seconds(reading->report_delay)),
        "use NUT, with pollinterval = 2 and, for snmp-ups, pollfreq = 2 in ups.conf"};
  }
  return {"ups", Severity::kOk, detail};
}

Finding check_battery(const NodeConfiguration& configuration) {
  const Result<BatteryReading> battery = read_sysfs_batteries(configuration.power_supply_directory);
  if (configuration.node.is_battery && (!battery || (!battery->charge && !battery->runtime))) {
    return {"battery", Severity::kError, battery ? "the battery reports no charge" : battery.error().message,
            "set battery = false, or correct power_supply_directory"};
  }
  if (configuration.node.is_battery) {
    return {"battery", Severity::kOk, fmt::format("{:.0f}% charged", 100 * battery->charge.value_or(0))};
  }
  return {"power", Severity::kWarning, "no power source is configured, so nothing reacts to an outage",
          battery ? "set battery = true" : "set ups = \"nut://HOST/NAME\""};
}

Finding check_logind() {
  EventLoop loop;
  const auto inhibitor = LogindInhibitor::open(loop, [](bool /*is_suspending*/) -> Future<> { return Ok{}; });
  if (!inhibitor) {
    return {"logind", Severity::kWarning, inhibitor.error().message,
            "install polkitd, without which logind refuses every account but root, or run `floe detach` before each "
            "suspend"};
  }
  const Duration delay = (*inhibitor)->get_delay();
  const std::string detail = fmt::format("a suspend waits {:g} s, which bounds the dirty limit", to_seconds(delay));
  return delay < 60s ? Finding{"logind", Severity::kWarning, detail,
                               "set InhibitDelayMaxSec=60 under [Login] in /etc/systemd/logind.conf.d/zz-floe.conf: "
                               "drop-ins override logind.conf"}
                     : Finding{"logind", Severity::kOk, detail};
}

void check_node(const NodeConfiguration& configuration, std::vector<Finding>& findings) {
  const NodeOptions& node = configuration.node;
  findings.push_back(check_disk(fs::absolute(configuration.disk_directory)));
  if (node.id != NodeId::kNone) {
    findings.push_back(check_credentials(configuration));
  }
  for (const std::string& url : node.ups_urls) {
    findings.push_back(check_ups(url, node.deadline));
  }
  const char* nut_directory = std::getenv("NUT_CONFPATH");
  for (const auto& check : {check_upsmon(nut_directory != nullptr ? nut_directory : "/etc/nut", node.deadline),
                            check_apcupsd("/etc/apcupsd", node.deadline)}) {
    if (check) {
      findings.push_back({"halt", check->fix.empty() ? Severity::kOk : Severity::kWarning, check->detail, check->fix});
    }
  }
  if (node.is_battery || node.ups_urls.empty()) {
    findings.push_back(check_battery(configuration));
  }
  if (node.is_battery && configuration.uses_logind) {
    findings.push_back(check_logind());
  }
}

Report report_findings(const std::vector<Finding>& findings) {
  const auto error_count = std::ranges::count(findings, Severity::kError, &Finding::severity);
  const auto warning_count = std::ranges::count(findings, Severity::kWarning, &Finding::severity);
  Report report{.exit_code = error_count == 0 ? ExitCode::kSuccess : ExitCode::kFailure,
                .text = fmt::format("this machine is {}ready: {}, {}\n", error_count == 0 ? "" : "not ",
                                    format_count(error_count, "error"), format_count(warning_count, "warning")),
                .json = {{"ready", error_count == 0}, {"checks", Json::array()}}};
  for (const auto& [name, severity, detail, fix] : findings) {
    const char* result = kSeverityNames[static_cast<size_t>(severity)];
    report.text += fmt::format("{:<8} {:<14} {}\n", result, name, detail);
    report.text += fix.empty() ? "" : fmt::format("{:<23} fix: {}\n", "", fix);
    report.json["checks"].push_back({{"name", name}, {"result", result}, {"detail", detail}, {"fix", fix}});
  }
  return report;
}

}  // namespace

Result<Report> check_machine(std::string configuration_path, const std::optional<std::string>& cluster_path) {
  std::vector<Finding> findings = {check_kernel(), check_kernel_mode_faults(), check_shared_memory(), check_etcd(),
                                   check_etcd_service()};
  if (configuration_path.empty() && cluster_path) {
    if (const Result<ClusterDirectory> cluster = ClusterDirectory::open(*cluster_path)) {
      configuration_path = cluster->get_configuration_path(cluster->list_nodes().front());
    } else if (!cluster.has_error(ErrorCode::kNotFound)) {
      configuration_path = Path(*cluster_path) / "node.toml";
    } else {
      findings.push_back({"cluster", Severity::kError, cluster.error().message,
                          "correct --cluster or FLOE_CLUSTER, or unset both to check only the machine"});
    }
  }
  const Result<NodeConfiguration> configuration = configuration_path.empty()
                                                      ? NodeConfiguration{.disk_directory = "."}
                                                      : load_node_configuration(configuration_path);
  if (configuration) {
    check_node(*configuration, findings);
  } else {
    findings.push_back({"configuration", Severity::kError, configuration.error().message, "see floe(1) for the keys"});
  }
  return report_findings(findings);
}

}  // namespace floe::cli
