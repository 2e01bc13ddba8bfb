#include "cli/cluster/cluster_directory.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/system_error.h"
#include "base/units.h"
#include "cli/cluster/loopback_range.h"
#include "cli/node/node_cores.h"
#include "cli/progress.h"
#include "cli/waiting.h"
#include "linux/disk/creation_token_file.h"
#include "linux/network/revocation_list.h"

namespace floe::cli {

namespace fs = std::filesystem;

/// The nodes of a local cluster share one seeds file. Each real machine has a copy.
constexpr const char* kSharedSeedsFile = "../seeds.toml";

ClusterDirectory::ClusterDirectory(const Path& path) : path_(fs::weakly_canonical(fs::absolute(path))) {
  if (!path_.has_filename()) {
    path_ = path_.parent_path();
  }
}

Result<ClusterDirectory> ClusterDirectory::open(const Path& path) {
  ClusterDirectory cluster(path);
  if (const Path file = cluster.path_ / "node.toml"; !cluster.has_cluster() && fs::exists(file)) {
    Result<NodeConfiguration> configuration = load_node_configuration(file);
    FLOE_RETURN_IF_ERROR(configuration);
    cluster.machine_ = *std::move(configuration);
  } else if (fs::exists(file) && fs::exists(cluster.path_ / "socket") && cluster.is_local()) {
    return make_error(ErrorCode::kConflict,
                      "{} holds both a machine's node (node.toml) and a local cluster (cluster.toml); move "
                      "cluster.toml, seeds.toml, authority and the nodeI directories to another directory",
                      path.native());
  }
  if (!cluster.has_cluster()) {
    return make_error(ErrorCode::kNotFound, "there is no cluster in {}; `floe up --nodes N` creates one",
                      path.native());
  }
  return cluster;
}

Result<FileDescriptor> ClusterDirectory::lock() const {
  FileDescriptor directory(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) {
    return make_system_error("open {}", path_.native());
  }
  while (::flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_system_error("lock {}", path_.native());
    }
    show_progress("waiting for another `floe up` or `floe down` on this cluster");
    FLOE_RETURN_IF_ERROR(sleep_for(kPollInterval));
  }
  return directory;
}

bool ClusterDirectory::is_local() const {
  const Result<NodeConfiguration> defaults = read_defaults();
  return !machine_ && defaults && defaults->seeds_file == kSharedSeedsFile;
}

bool ClusterDirectory::is_invited(NodeId node) const {
  const Result<NodeConfiguration> configuration = read_node_configuration(get_configuration_path(node));
  return configuration && !configuration->node.seeds.empty();
}

bool ClusterDirectory::has_cluster() const {
  return fs::exists(get_defaults_path()) && !fs::exists(get_creation_marker_path());
}

Result<> ClusterDirectory::begin_creation(NodeConfiguration& defaults) const {
  if (fs::exists(path_ / "node.toml")) {
    return make_error(ErrorCode::kConflict,
                      "cannot create a cluster in {}: node.toml exists, so it holds a machine's node", path_.native());
  }
  FLOE_RETURN_IF_ERROR(remove_uncommitted_cluster());
  FLOE_RETURN_IF_ERROR(write_text_file(get_creation_marker_path(), ""));
  std::random_device random;
  defaults.node.id = NodeId::kFirst;
  defaults.node.cluster_id = fmt::format("{:08x}{:08x}", random(), random());
  FLOE_RETURN_IF_ERROR(write_node_configuration(get_defaults_path(), defaults));
  return create_certificate_authority(get_authority_directory());
}

Result<> ClusterDirectory::create(NodeConfiguration defaults, size_t node_count) const {
  const Result<std::string> first_address = choose_loopback_range();
  FLOE_RETURN_IF_ERROR(first_address);
  defaults.node.address = *first_address;
  defaults.seeds_file = kSharedSeedsFile;
  defaults.power_supply_directory = "power_supply";
  defaults.uses_logind = false;
  defaults.undo_directory = "..";
  FLOE_RETURN_IF_ERROR(begin_creation(defaults));
  for (size_t index = 0; index < node_count; ++index) {
    FLOE_RETURN_IF_ERROR(check_interrupt());
    show_progress(fmt::format("issuing credentials: {} of {} nodes", index, node_count));
    FLOE_RETURN_IF_ERROR(add_node(defaults, to_node_id(index)));
  }
  return update_seeds();
}

Result<> ClusterDirectory::remove_uncommitted_cluster() const {
  std::vector<Path> entries = {get_authority_directory(), get_defaults_path(), get_seeds_path(), get_names_directory()};
  for (const NodeId node : list_nodes()) {
    entries.push_back(get_node_directory(node));
  }
  const bool is_uncommitted = fs::exists(get_creation_marker_path());
  for (const Path& entry : entries) {
    if (is_uncommitted) {
      fs::remove_all(entry);
    } else if (fs::exists(entry)) {
      return make_error(ErrorCode::kConflict, "cannot create a cluster in {}: {} exists", path_.native(),
                        entry.native());
    }
  }
  return Ok{};
}

Result<> ClusterDirectory::commit_creation() const {
  fs::remove(get_creation_marker_path());
  return sync_file_system();
}

Result<NodeConfiguration> ClusterDirectory::read_defaults() const {
  return read_node_configuration(get_defaults_path());
}

Result<> ClusterDirectory::add_node(NodeConfiguration configuration, NodeId node) const {
  const Result<std::string> address = get_loopback_address(configuration.node.address, node);
  FLOE_RETURN_IF_ERROR(address);
  configuration.node.id = node;
  configuration.node.address = *address;
  if (!configuration.cores.empty()) {
    const Result<CoreList> cores = select_node_cores(*this, configuration.cores.size());
    FLOE_RETURN_IF_ERROR(cores);
    configuration.cores = *cores;
  }
  return write_node(configuration);
}

Result<> ClusterDirectory::write_node(const NodeConfiguration& configuration) const {
  const NodeId node = configuration.node.id;
  FLOE_RETURN_IF_ERROR(create_private_directory(get_node_directory(node)));
  FLOE_RETURN_IF_ERROR(issue_node_credentials(get_authority_directory(), node, get_host(configuration.node.address),
                                              get_node_directory(node) / configuration.credentials_directory));
  if (!has_cluster()) {
    FLOE_RETURN_IF_ERROR(write_text_file(
        get_node_directory(node) / kCreationTokenFileName,
        "This file lets the node create an empty cluster. The node removes it once the cluster exists.\n"));
  }
  return write_node_configuration(get_configuration_path(node), configuration);
}

Result<> ClusterDirectory::update_seeds() const {
  const Result<NodeConfiguration> defaults = read_defaults();
  FLOE_RETURN_IF_ERROR(defaults);
  std::vector<NodeAddress> seeds;
  for (const NodeId node : list_nodes()) {
    // The operator may have renumbered the node, or deleted its directory.
    const Result<NodeConfiguration> configuration = read_node_configuration(get_configuration_path(node));
    const Result<std::string> address =
        configuration ? configuration->node.address : get_loopback_address(defaults->node.address, node);
    FLOE_RETURN_IF_ERROR(address);
    seeds.push_back({node, *address});
  }
  FLOE_RETURN_IF_ERROR(write_seeds(get_seeds_path(), seeds));
  return has_cluster() ? sync_file_system() : Ok{};
}

std::vector<NodeId> ClusterDirectory::list_nodes() const {
  if (machine_) {
    return {machine_->node.id};
  }
  constexpr std::string_view kPrefix = "node";
  std::vector<NodeId> nodes;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kPrefix)) {
      const Result<uint64_t> index = parse_integer(name.substr(kPrefix.size()), 0, to_index(NodeId::kLast));
      if (index && entry.path() == get_node_directory(to_node_id(*index))) {
        nodes.push_back(to_node_id(*index));
      }
    }
  }
  // A seed remains a node if its directory is deleted.
  if (const Result<std::vector<NodeAddress>> seeds = read_seeds(get_seeds_path())) {
    std::ranges::transform(*seeds, std::back_inserter(nodes), &NodeAddress::id);
  }
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

Result<> ClusterDirectory::check_nodes_exist(const std::vector<NodeId>& nodes) const {
  const std::vector<NodeId> existing = list_nodes();
  std::vector<NodeId> unknown = nodes;
  std::erase_if(unknown, [&](NodeId node) { return std::ranges::binary_search(existing, node); });
  if (!unknown.empty() && !machine_) {
    return make_error(ErrorCode::kNotFound, "the cluster has no node {}; its nodes are {}", format_node_list(unknown),
                      format_node_list(existing));
  }
  return Ok{};
}

Result<> ClusterDirectory::check_node_directory(NodeId node) const {
  if (::access(get_configuration_path(node).c_str(), R_OK) != 0) {
    return make_system_error("read {}", get_configuration_path(node).native());
  }
  if (::access(get_node_directory(node).c_str(), W_OK) != 0) {
    return make_system_error("write to {}", get_node_directory(node).native());
  }
  return Ok{};
}

bool ClusterDirectory::is_absent(NodeId node) const {
  std::error_code ignored;
  return fs::exists(get_absence_marker_path(node), ignored);
}

Result<> ClusterDirectory::write_absence_marker(NodeId node, bool must_exist) const {
  const Path path = get_absence_marker_path(node);
  if (must_exist) {
    FLOE_RETURN_IF_ERROR(create_private_directory(get_node_directory(node)));
    return write_text_file(path, "");
  }
  if (is_absent(node) && ::unlink(path.c_str()) != 0) {
    return make_system_error("remove {}", path.native());
  }
  return Ok{};
}

void ClusterDirectory::set_absent(const std::vector<NodeId>& nodes, bool is_absent) const {
  for (const NodeId node : nodes) {
    if (const Result<> result = write_absence_marker(node, is_absent && !machine_); !result) {
      print_message("floe: warning: " + result.error().message);
    }
  }
}

Result<> ClusterDirectory::set_machine_name(NodeId node, const std::string& name) const {
  FLOE_RETURN_IF_ERROR(create_private_directory(get_names_directory()));
  fs::remove(get_names_directory() / name);
  fs::create_directory_symlink(".." / get_node_directory(node).filename(), get_names_directory() / name);
  return Ok{};
}

Result<NodeId> ClusterDirectory::find_machine(const std::string& name) const {
  const Path link = get_names_directory() / absl::AsciiStrToLower(name);
  const std::string directory_name = fs::is_symlink(link) ? fs::read_symlink(link).filename().native() : name;
  for (const NodeId node : list_nodes()) {
    // On real machines, node1 is more likely a misspelled host than a directory.
    const bool is_directory_name =
        get_node_directory(node).filename() == directory_name && (fs::is_symlink(link) || is_local());
    if (is_directory_name || fmt::to_string(node) == name) {
      return node;
    }
  }
  return make_error(ErrorCode::kNotFound, "the cluster has no machine named {}; {} lists the names", name,
                    get_names_directory().native());
}

Result<> ClusterDirectory::check_is_owner() const {
  struct stat information {};
  if (::stat((path_ / "cluster.toml").c_str(), &information) == 0 && information.st_uid != ::geteuid()) {
    return make_error(ErrorCode::kConflict, "the cluster in {} belongs to user id {}, and this process has user id {}",
                      path_.native(), information.st_uid, ::geteuid());
  }
  return Ok{};
}

Result<> ClusterDirectory::check_has_authority() const {
  if (!fs::exists(get_authority_directory())) {
    return make_error(ErrorCode::kNotFound,
                      "{} has no certificate authority; give the directory that `floe init` wrote as --cluster",
                      path_.native());
  }
  return Ok{};
}

Result<absl::btree_set<NodeId>> ClusterDirectory::parse_revocation_list(const std::string& list) const {
  if (list.empty()) {
    return absl::btree_set<NodeId>();
  }
  return parse_revoked_nodes(list, get_credential_paths(get_authority_directory()));
}

Result<std::string> ClusterDirectory::extend_revocation_list(absl::btree_set<NodeId>& nodes) const {
  const Result<RevocationList> list = RevocationList::load(get_credential_paths(get_authority_directory()));
  FLOE_RETURN_IF_ERROR(list);
  nodes.insert(list->get_nodes().begin(), list->get_nodes().end());
  for (const NodeId node : list_nodes()) {
    if (const Result<RevocationList> copy =
            RevocationList::load(get_credential_paths(get_credentials_directory(node)))) {
      nodes.insert(copy->get_nodes().begin(), copy->get_nodes().end());
    }
  }
  return create_revocation_list(get_authority_directory(), nodes);
}

Result<> ClusterDirectory::store_revocation_list(const std::string& list, const absl::btree_set<NodeId>& nodes,
                                                 bool is_distributed) const {
  FLOE_RETURN_IF_ERROR(write_text_file(get_credential_paths(get_authority_directory()).revocation_list, list));
  Result<> result = Ok{};
  for (const NodeId node : list_nodes()) {
    const Path path = get_credential_paths(get_credentials_directory(node)).revocation_list;
    if (std::error_code ignored; check_node_directory(node) && fs::exists(path, ignored)) {
      if (const Result<> written = write_text_file(path, list); !written && is_distributed) {
        print_message("floe: warning: " + written.error().message);
      } else if (!written) {
        result = written;
      }
    }
  }
  set_absent({nodes.begin(), nodes.end()}, true);
  FLOE_RETURN_IF_ERROR(sync_file_system());
  return result;
}

bool ClusterDirectory::is_revoked(NodeId node) const {
  const Result<RevocationList> list = RevocationList::load(get_credential_paths(get_authority_directory()));
  return list && list->contains(node);
}

Result<> ClusterDirectory::sync_file_system() const {
  const FileDescriptor directory(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || ::syncfs(directory.get()) != 0) {
    return make_system_error("sync {}", path_.native());
  }
  return Ok{};
}

}  // namespace floe::cli
