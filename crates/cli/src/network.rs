//! The arguments that name a network.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Arg, ArgAction, ArgMatches, Command};
use tally_cluster::{Operator, Turn};
use tally_node::ClientFile;

#[derive(clap::Args)]
pub struct NetworkArg {
    /// The network's client.json, or the folder that holds it. Every answer is checked against it,
    /// so take it from the operator.
    #[arg(
        long,
        visible_alias = "dir",
        env = "TALLY_NETWORK",
        value_name = "PATH"
    )]
    network: PathBuf,
}

impl NetworkArg {
    pub fn read(&self) -> Result<ClientFile> {
        ClientFile::read(&self.network)
    }
}

/// For a group of the operator's commands.
#[derive(clap::Args)]
#[command(mut_subcommands = Without::augment_args)]
pub struct OperatorArgs<C: clap::Subcommand> {
    #[command(flatten)]
    pub folder: OperatorFolder,
    #[command(subcommand)]
    pub command: C,
}

#[derive(clap::Args)]
pub struct OperatorFolder {
    /// The network's folder, or the operator's.
    #[arg(long, global = true, default_value = ".")]
    dir: PathBuf,
    #[command(flatten)]
    without: Without,
}

/// `--without`, from before and after each subcommand. Of a global list, clap keeps only one part.
struct Without(Vec<String>);

impl clap::Args for Without {
    fn augment_args(command: Command) -> Command {
        let without = Arg::new("without").long("without").value_name("NODE").help(
            "Go on although this node is silent or stolen. Its status is not asked, and if it runs, \
             it may be shut out",
        );
        (command.arg(without.action(ArgAction::Append))).mut_subcommands(Self::augment_args)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Without {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let levels = std::iter::successors(Some(matches), |it| Some(it.subcommand()?.1));
        let names = levels.filter_map(|it| it.get_many::<String>("without"));
        Ok(Self(names.flatten().cloned().collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|it| *self = it)
    }
}

impl OperatorFolder {
    pub fn open(&self) -> Result<Operator> {
        Ok(Operator::open(&self.dir)?.without(self.without.0.clone()))
    }

    /// Takes its turn, and then lists the nodes as the register and the charter have them.
    pub async fn open_up_to_date(&self) -> Result<(Operator, Turn)> {
        let (mut operator, turn) = self.open_in_turn()?;
        operator.catch_up_with_nodes().await?;
        operator.check_charter_is_not_lost().await?;
        Ok((operator, turn))
    }

    pub fn open_in_turn(&self) -> Result<(Operator, Turn)> {
        let (operator, turn) = Operator::open_in_turn(&self.dir)?;
        Ok((operator.without(self.without.0.clone()), turn))
    }
}
