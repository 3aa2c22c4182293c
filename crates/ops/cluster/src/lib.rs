//! Makes a network's keys and folders ([`init`]), and runs one as real processes on this machine
//! ([`LocalCluster`]).

mod charters;
mod controls;
mod credentials;
mod date;
mod directives;
mod drill;
mod funding;
mod imports;
mod init;
mod layout;
mod local;
mod loss;
mod node_folders;
mod notary;
mod operator;
mod orderer;
mod ports;
mod process;
mod reading;
mod register;
mod replacing;
mod replicas;
mod report;
mod retry;
mod revoking;
mod secrets;
mod survey;
mod tls_authority;
mod turn;
mod upgrade;

pub use controls::accounts_in;
pub use funding::Funded;
pub use init::{NetworkSpec, Route, init};
pub use layout::{Layout, Place, Shape};
pub use local::{Exit, LocalCluster};
pub use loss::running_chain;
pub use notary::NotaryDown;
pub use operator::Operator;
pub use orderer::Orderer;
pub use reading::Reading;
pub use report::NodeReport;
pub use retry::retry;
pub use revoking::listed_name;
pub use survey::{Reason, Survey, Verdict};
pub use turn::Turn;
