#include "cli/command_line.h"

#include "base/groups.h"
#include "base/units.h"
#include "cli/cluster/demo_command.h"
#include "cli/cluster/detach_command.h"
#include "cli/cluster/lifecycle_commands.h"
#include "cli/command_parser.h"
#include "cli/cuts/backup_commands.h"
#include "cli/cuts/cut_commands.h"
#include "cli/cuts/region_commands.h"
#include "cli/cuts/restore_command.h"
#include "cli/cuts/wait_safe_command.h"
#include "cli/installation/doctor_command.h"
#include "cli/installation/installation_commands.h"
#include "cli/installation/machine_deployment.h"
#include "cli/jobs/job_commands.h"
#include "cli/jobs/mpirun_command.h"
#include "cli/jobs/slurm_allocation.h"
#include "cli/jobs/tasks_command.h"
#include "cli/node/node_command.h"
#include "cli/status/status_command.h"
#include "cli/status/top_command.h"
#include "linux/power/ups_client.h"

namespace floe::cli {
namespace {

constexpr uint64_t kMaxTaskCount = 1 << 20;

auto make_count_parser(uint64_t maximum) {
  return [maximum](std::string_view text) { return parse_integer(text, 1, maximum); };
}

Result<double> parse_seconds(std::string_view text) {
  const Result<Duration> duration = parse_duration(text);
  FLOE_RETURN_IF_ERROR(duration);
  return to_seconds(*duration);
}

CLI::Option* add_cut_id(CLI::App* command, const std::string& name, CutId& cut, const std::string& description) {
  return add_parsed(command, name, "ID", cut, make_count_parser(UINT64_MAX), description);
}

CLI::Option* add_node_list(CLI::App* command, const std::string& name, std::vector<NodeId>& nodes,
                           const std::string& description) {
  return add_parsed(command, name, "LIST", nodes, parse_node_list, description);
}

CLI::Option* add_group_list(CLI::App* command, GroupScope& groups, const std::string& description) {
  const auto assign = [&groups](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const Result<std::string> group = parse_group(name);
      if (!group) {
        throw CLI::ValidationError("--group", group.error().message);
      }
      groups.push_back(*group);
    }
  };
  return command->add_option_function<std::vector<std::string>>("--group", assign, description)
      ->type_name("GROUP")
      ->allow_extra_args(false);
}

/// Adds the options that `floe up --nodes` and `floe init` share.
std::vector<CLI::Option*> add_creation_options(CLI::App* command, NodeConfiguration& configuration) {
  NodeOptions& node = configuration.node;
  const auto check_url = [](const std::string& url) {
    const Result<UpsAddress> address = parse_ups_url(url);
    return address ? "" : address.error().message;
  };
  return {
      add_parsed(command, "--memory", "SIZE", node.memory_limit, parse_capacity, "Memory limit of each node"),
      add_parsed(command, "--network-rate", "RATE", configuration.network_rate, parse_rate,
                 "Limit on each direction of each node"),
      add_parsed(command, "--deadline", "TIME", node.deadline, parse_duration,
                 "The time that the UPS gives (default: 4m)"),
      add_parsed(command, "--checkpoint-interval", "TIME|off", node.checkpoint_interval, parse_interval,
                 "Time between checkpoints (default: 5m)"),
      add_parsed(command, "--node-timeout", "TIME", node.node_timeout, parse_node_timeout,
                 "Silence after which a node counts as lost (default: 30s)"),
      command->add_option("--ups", node.ups_urls, "nut://HOST:PORT/NAME or apcupsd://HOST:PORT; may be repeated")
          ->type_name("URL")
          ->allow_extra_args(false)
          ->check(check_url),
  };
}

/// The grammar of `floe`, and the values that it parses.
class CommandLine : public CommandParser {
 public:
  CommandLine() {
    add_up_command();
    add_process_commands();
    add_job_commands();
    add_cut_commands();
    add_region_commands();
    add_installation_commands();
  }

 private:
  void add_up_command() {
    CLI::App* up = add_path_command("up", "Create a local cluster, power it on again, or start some of its nodes",
                                    [this] { return bring_cluster_up(*get_cluster_path(), up_); });
    NodeConfiguration& configuration = up_.configuration;
    NodeOptions& node = configuration.node;
    CLI::Option* nodes = add_parsed(up, "--nodes", "N", up_.node_count, make_count_parser(to_index(NodeId::kLast) + 1),
                                    "Create a cluster of N nodes");
    CLI::Option* named =
        add_node_list(up, "--node", up_.named_nodes, "Start, restart or add these nodes")->excludes(nodes);
    for (CLI::Option* option : add_creation_options(up, configuration)) {
      option->needs(nodes);
    }
    add_parsed(up, "--cores-per-node", "C", up_.cores_per_node, make_count_parser(kMaxCoreCount),
               "Confine each node and its tasks to C cores of their own")
        ->needs(nodes);
    const std::vector<CLI::Option*> disk_options = {
        add_parsed(up, "--disk-size", "SIZE", node.disk_size, parse_capacity, "Disk space limit of each node"),
        add_parsed(up, "--disk-rate", "RATE", configuration.disk_rate, parse_rate, "Disk rate limit of each node")};
    up->add_flag("--battery", node.is_battery, "The nodes run on their own batteries")->needs(named);
    add_node_list(up, "--without", up_.absent_nodes, "Power on without these nodes, which never come back")
        ->excludes(nodes, named);
    add_cut_id(up, "--cut", up_.cut, "Power on with this cut instead of the last one")->excludes(nodes, named);
    add_group_list(up, up_.groups, "Apply --cut or --empty only to this group; may be repeated")
        ->excludes(nodes, named);
    up->add_flag("--empty", up_.is_empty, "Discard every region and job of --group")
        ->needs("--group")
        ->excludes("--cut");
    add_parsed(up, "--timeout", "TIME", up_.timeout, parse_duration,
               "Fail if the nodes do not serve by then (default: 10m)");
    up->callback([this, disk_options, nodes, named] {
      if (!up_.groups.empty() && up_.cut == kNoCut && !up_.is_empty) {
        throw CLI::RequiresError("--group", "--cut or --empty");
      }
      for (const CLI::Option* option : disk_options) {
        if (*option && !*nodes && !*named) {
          throw CLI::RequiresError(option->get_name(), "--nodes or --node");
        }
      }
    });
  }

  void add_process_commands() {
    add_cluster_command("down", "Freeze, then stop every process", [this](const auto& cluster) {
      return bring_cluster_down(cluster, is_forced_);
    })->add_flag("--force", is_forced_, "Kill the processes with no freeze");
    add_cluster_command("status", "Show the state of the cluster", show_status);
    CLI::App* top =
        add_cluster_command("top", "Show the state live, with the hottest nodes first", [this](const auto& cluster) {
          top_.frame_count = is_json() ? 1 : top_.frame_count;
          return is_json() && !top_.shows_pages ? show_status(cluster) : show_top(cluster, top_);
        });
    top->add_flag("--pages", top_.shows_pages, "Show the pages that move most between nodes, to find false sharing");
    add_parsed(top, "--interval", "TIME", top_.interval, parse_duration, "The time between frames (default: 1s)");
    add_parsed(top, "--count", "N", top_.frame_count, make_count_parser(UINT64_MAX),
               "Exit after N frames (default: never on a terminal, else 1)");

    CLI::App* wait_safe = add_command("wait-safe", "Exit 0 once this machine may be powered off",
                                      [this] { return wait_until_safe(get_cluster_path(), wait_safe_); });
    add_parsed(wait_safe, "--timeout", "TIME", wait_safe_.timeout, parse_duration,
               "Exit 1 after this (default: never)");
    wait_safe->add_flag("--halt", wait_safe_.will_halt, "The machine then halts: no thaw or restore until it is back");
    wait_safe->add_flag("--cancel", wait_safe_.cancels_halt, "Withdraw an earlier --halt: the machine stays up")
        ->excludes("--halt");

    CLI::App* detach = add_cluster_command("detach", "Move everything off nodes, so that they can be powered off",
                                           [this](const auto& cluster) { return detach_nodes(cluster, detach_); });
    add_node_list(detach, "nodes", detach_.nodes, "The nodes to detach")->required();
    add_parsed(detach, "--deadline", "TIME", detach_.deadline_seconds, parse_seconds,
               "Report by then (default: the cluster's deadline)");
    detach->add_flag("--dry-run", detach_.is_dry_run, "Only predict the result and the time");

    CLI::App* node = add_command("node", "Run one node in the foreground", [this] { return run_node(node_); });
    node->add_option("--config", node_.configuration_path, "The node's TOML file")->type_name("FILE")->required();
    add_node_list(node, "--without", node_.absent_nodes, "Nodes that the power-on does not wait for");
    node->add_option("--power-on-cut", node_.power_on_cut)->group("");                // Hidden: for `floe up`.
    node->add_option("--launcher-descriptor", node_.launcher_descriptor)->group("");  // Hidden: for `floe up`.

    CLI::App* demo = add_command("demo", "Run an ocean model through a power cut on a temporary cluster",
                                 [this] { return run_demo(demo_); });
    demo->add_option("--output", demo_.output_directory, "Where the results go (default: a new temporary directory)")
        ->type_name("DIR");
    add_parsed(demo, "--steps", "N", demo_.step_count, make_count_parser(UINT32_MAX), "The model's step count");
  }

  /// Adds a command that starts a job, with the options that `floe run` and `floe mpirun` share.
  CLI::App* add_run_command(const std::string& name, const std::string& description, decltype(&run_job) start_job) {
    CLI::App* run = add_cluster_command(name, description, [this, start_job](const auto& cluster) -> Result<Report> {
      FLOE_RETURN_IF_ERROR(apply_slurm_allocation(cluster, run_.request));
      run_.is_json = is_json();
      run_.request.arguments = get_program_arguments();
      return start_job(cluster, run_);
    });
    run->add_option("--name", run_.request.name, "The job's name")->type_name("JOB")->required();
    add_node_list(run, "--on", run_.request.nodes, "The initial placement (default: all but battery nodes)");
    add_parsed(run, "--group", "GROUP", run_.request.group, parse_group,
               "The group with which the job is saved and restored");
    run->add_flag("--restartable", run_.request.is_restartable, "Tasks may repeat an interrupted step from its start");
    run->add_option("--program-file", run_.request.program_files,
                    "Another file that must not change while the job exists, such as a library; may be repeated")
        ->type_name("FILE")
        ->check(CLI::ExistingFile.description(""))
        ->allow_extra_args(false);
    run->add_option(
           "--append-file", run_.request.append_files,
           "A file that tasks only append to, which a restore truncates to its size at the cut; may be repeated")
        ->type_name("FILE")
        ->allow_extra_args(false);
    run->add_flag("--replace-processes", run_.request.replaces_processes,
                  "Run each step in new processes, to test that the program keeps its state in regions");
    run->add_flag("--allow-setuid", run_.request.allows_setuid,
                  "Let tasks gain privileges from setuid programs; a restore then rolls back only each --append-file");
    run->add_flag("--no-balance", run_.request.is_balancing_disabled, "Move tasks only when nodes join or leave");
    run->add_flag("--background", run_.is_background, "Return once the job has started");
    return run;
  }

  void add_job_commands() {
    CLI::App* run = add_run_command("run", "Start `-- PROGRAM ARGS...` as a job and stream its output", run_job);
    add_parsed(run, "--tasks", "N", run_.request.task_count, make_count_parser(kMaxTaskCount), "The number of tasks")
        ->required();
    CLI::App* mpirun = add_run_command(
        "mpirun", "Start the MPI program `-- PROGRAM ARGS...` as a job and stream its output", run_mpi_job);
    add_parsed(mpirun, "--ranks", "N", run_.request.task_count, make_count_parser(kMaxTaskCount), "The number of ranks")
        ->required();
    add_parsed(mpirun, "--state-size", "SIZE", run_.request.state_size, parse_size,
               "The limit on the restart files of all ranks together")
        ->required();
    CLI::Option* save_signal =
        add_parsed(mpirun, "--save-signal", "NAME", run_.request.save_signal, parse_save_signal,
                   "The program writes its restart files and exits on this signal, and does not call floe_should_save");
    mpirun
        ->add_option("--save-check", run_.request.save_check,
                     "Runs for each rank that has exited, and prints `saved [STEP]`, `finished` or what has failed")
        ->type_name("COMMAND")
        ->needs(save_signal);

    const auto make_control_handler = [this](wire::JobAction action) {
      return [this, action](const ClusterDirectory& cluster) {
        return control_job(
            cluster, {.name = name_, .action = accepts_program_ ? wire::JobAction::kResumeAcceptingProgram : action});
      };
    };
    CLI::App* resume =
        add_cluster_command("resume", "Start a paused job again", make_control_handler(wire::JobAction::kResume));
    resume->add_flag("--accept-program", accepts_program_, "Continue although the job's program files have changed");
    CLI::App* logs = add_cluster_command("logs", "Print the output of a job", [this](const auto& cluster) {
      return print_job_output(cluster, name_, is_json(), is_following_);
    });
    logs->add_flag("-f,--follow", is_following_, "Keep printing until the job has ended");
    for (CLI::App* command : {
             add_cluster_command("wait", "Wait for a job; exit 0 if it is done",
                                 [this](const auto& cluster) { return wait_for_job(cluster, name_); }),
             logs,
             add_cluster_command("tasks", "List the node, host and process of each task of a job",
                                 [this](const auto& cluster) { return list_job_tasks(cluster, name_); }),
             add_cluster_command("cancel", "Stop a job", make_control_handler(wire::JobAction::kCancel)),
             add_cluster_command("remove", "Forget a job that is done or failed",
                                 make_control_handler(wire::JobAction::kRemove)),
             add_cluster_command("pause", "Stop a job at a step boundary",
                                 make_control_handler(wire::JobAction::kPause)),
             resume,
         }) {
      command->add_option("job", name_, "The job's name")->required();
    }
  }

  void add_cut_commands() {
    CLI::App* checkpoint = add_cluster_command("checkpoint", "Save a cut and carry on",
                                               [this](const auto& cluster) { return save_cut(cluster, checkpoint_); });
    add_parsed(checkpoint, "--deadline", "TIME", checkpoint_.deadline_seconds, parse_seconds,
               "Report by then (default: the cluster's deadline)");
    add_group_list(checkpoint, checkpoint_.groups, "Save only this group")->expected(1);
    CLI::App* freeze = add_cluster_command("freeze", "Save a cut and admit no write until a thaw",
                                           [this](const auto& cluster) { return save_cut(cluster, freeze_); });
    add_parsed(freeze, "--deadline", "TIME", freeze_.deadline_seconds, parse_seconds,
               "Report by then (default: the cluster's deadline)");
    freeze->add_flag("--alarm", freeze_.is_alarm, "On failure, stay stopped and retry");
    add_cluster_command("thaw", "Admit writes again", thaw_cluster);

    CLI::App* restore =
        add_cluster_command("restore", "Roll the space and every job back to a cut", [this](const auto& cluster) {
          return backup_directory_ ? restore_backup(cluster, *backup_directory_, restore_.is_paused)
                                   : restore_cut(cluster, restore_, is_restore_confirmed_);
        });
    add_cut_id(restore, "--cut", restore_.cut, "The cut (default: the last one saved or restored)");
    add_node_list(restore, "--without", restore_.absent_nodes, "Nodes that never come back");
    restore->add_flag("--powered-off", restore_.are_absent_nodes_off,
                      "The nodes of --without are off, not merely unreachable");
    add_group_list(restore, restore_.groups, "Roll back only this group; may be repeated")->excludes("--without");
    restore->add_flag("--empty", restore_.is_empty, "Discard every region and job of --group")
        ->needs("--group")
        ->excludes("--cut");
    restore->add_flag("--paused", restore_.is_paused, "Leave the jobs paused");
    restore->add_flag("-y,--yes", is_restore_confirmed_, "Do not ask on a terminal");
    restore->add_option("--from", backup_directory_, "Load this backup into a cluster that has no region or job")
        ->type_name("DIRECTORY")
        ->excludes("--cut", "--without", "--powered-off", "--group");

    CLI::App* backup = add_cluster_command(
        "backup", "Copy a cut into a directory that every node can reach",
        [this](const auto& cluster) { return back_up_cut(cluster, *backup_directory_, cut_, cut_groups_); });
    backup->add_option("directory", backup_directory_, "A new or empty directory")->required();
    add_cut_id(backup, "--cut", cut_, "The cut (default: the last one of each group)");
    add_group_list(backup, cut_groups_, "Copy only this group; may be repeated");

    add_cluster_command("cuts", "List the retained cuts", list_cuts);
    for (const bool is_pinned : {true, false}) {
      CLI::App* command = add_cluster_command(
          is_pinned ? "pin" : "unpin", is_pinned ? "Retain a cut" : "Let a pinned cut be deleted",
          [this, is_pinned](const auto& cluster) { return set_cut_pinned(cluster, cut_, cut_groups_, is_pinned); });
      add_cut_id(command, "cut", cut_, "The cut")->required();
      if (is_pinned) {
        add_group_list(command, cut_groups_,
                       "Require only this group of a cut that has expired for others; may be repeated");
      }
    }
    CLI::App* verify =
        add_cluster_command("verify", "Check the checksums, redundancy and ownership of a cut",
                            [this](const auto& cluster) { return verify_cut(cluster, cut_, cut_groups_); });
    add_cut_id(verify, "--cut", cut_, "The cut (default: the last one saved or restored)");
    add_group_list(verify, cut_groups_, "Check only this group; may be repeated");
    verify->add_option("--from", backup_directory_, "Check every file of this backup instead, with no cluster")
        ->type_name("DIRECTORY")
        ->excludes("--cut", "--group")
        ->each([this, verify](const std::string& directory) {
          replace_handler(verify, [directory] { return verify_backup(directory); });
        });
  }

  void add_region_commands() {
    CLI::App* import_command =
        add_cluster_command("import", "Copy a file into a new region",
                            [this](const auto& cluster) { return import_region(cluster, name_, group_, file_); });
    add_parsed(import_command, "--group", "GROUP", group_, parse_group, "The region's group");
    CLI::App* export_command = add_cluster_command(
        "export", "Copy a region, as of one instant, into a file",
        [this](const auto& cluster) { return export_region(cluster, name_, file_, cut_, is_json()); });
    CLI::App* delete_command = add_cluster_command(
        "delete", "Delete a region", [this](const auto& cluster) { return delete_region(cluster, name_, is_forced_); });
    delete_command->add_flag("--force", is_forced_, "Delete it even if a running or paused job uses it");
    for (CLI::App* command : {import_command, export_command, delete_command}) {
      command->add_option("region", name_, "The region's name")->required();
    }
    for (CLI::App* command : {import_command, export_command}) {
      command->add_option("file", file_, "The file of raw bytes")->required();
    }
    add_cut_id(export_command, "--cut", cut_, "The cut to read (default: the live region)");
  }

  void add_installation_commands() {
    CLI::App* init = add_command("init", "Write the configuration, certificate and service unit of each machine",
                                 [this] { return initialize_cluster(init_); });
    init->add_option("--hosts", init_.hosts_path, "One HOST[:PORT] [rack=NAME] [battery] a line")
        ->type_name("FILE")
        ->required();
    init->add_option("--out", init_.output_directory, "The new cluster's directory")->type_name("DIR")->required();
    add_parsed(init, "--port", "PORT", init_.port, make_count_parser(kMaxNodePort),
               "The first of each node's 6 ports (default: 7400)");
    add_parsed(init, "--user", "NAME", init_.user, parse_account_name,
               "The account that runs the nodes and the jobs (default: floe)");
    add_creation_options(init, init_.configuration);
    add_parsed(init, "--disk-size", "SIZE", init_.configuration.node.disk_size, parse_capacity,
               "Disk space limit of each node");
    add_parsed(init, "--disk-rate", "RATE", init_.configuration.disk_rate, parse_rate, "Disk rate limit of each node");

    add_command("doctor", "Check this machine, and say how to fix what is wrong",
                [this] { return check_machine(file_, get_cluster_path()); })
        ->add_option("--config", file_, "The node's TOML file (default: that of the cluster)")
        ->type_name("FILE");

    CLI::App* invite = add_cluster_command("invite", "Issue the credentials of one more machine",
                                           [this](const auto& cluster) { return invite_machine(cluster, invite_); });
    invite->add_option("name", invite_.name, "The machine's name")->required();
    invite->add_option("--out", invite_.output_path, "The machine's node.toml")->type_name("FILE")->required();
    invite->add_option("--address", invite_.address, "Where the nodes reach it (default: its name)")
        ->type_name("HOST[:PORT]");
    invite->add_option("--rack", invite_.rack, "The machine's rack")->type_name("NAME");
    invite->add_flag("--battery", invite_.is_battery, "The machine runs on its own battery");

    add_cluster_command("revoke", "Detach a machine and withdraw its credentials",
                        [this](const auto& cluster) { return revoke_machine(cluster, name_); })
        ->add_option("name", name_, "The machine's name, or its node id")
        ->required();
  }

  bool accepts_program_ = false;
  bool is_forced_ = false;
  std::string name_;  ///< Of a job or a region.
  std::string group_;
  std::string file_;
  CutId cut_ = kNoCut;
  std::optional<std::string> backup_directory_;
  GroupScope cut_groups_;
  UpOptions up_;
  NodeCommandOptions node_;
  TopOptions top_;
  WaitSafeOptions wait_safe_;
  InitOptions init_;
  InviteOptions invite_;
  DemoOptions demo_;
  RunOptions run_;
  wire::CutRequestT checkpoint_{.kind = wire::CutKind::kCheckpoint};
  wire::CutRequestT freeze_{.kind = wire::CutKind::kFreeze};
  wire::RestoreRequestT restore_;
  bool is_following_ = false;
  bool is_restore_confirmed_ = false;
  wire::DetachRequestT detach_;
};

}  // namespace

ExitCode run_command_line(int argument_count, char** arguments) {
  CommandLine command_line;
  Report report = command_line.run_command(argument_count, arguments);
  return print_report(std::move(report), command_line.is_json());
}

}  // namespace floe::cli
